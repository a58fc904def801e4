# Bug 3.13: passages were returned without a lasting audit line

**Found by** independent testers (models) of the gateway, of the operator's tools, and of failures that other systems have reported.

| How it showed | Cause | Fix |
|---|---|---|
| For a second after the file's removal, reads had no line. | The file was reopened by a timer. | Before and after each write, the gateway checks that the path still leads to its file, and otherwise writes to a new one. |
| While every sync failed, searches were answered, and their lines were lost. | A failure reached only the requests that waited for that sync. | After a failed sync, or with one that is 1 s late, searches wait for theirs. The lines of answered searches are written again. |
| A 413, a 415 and some other refusals had no line. | The HTTP server and the router answered before a record existed. | All refusals pass through `Router::audit_refusal`. |
| An export's line named no passage. | Its handler added none. | It has `ids`. |
| A range's 400 disclosed an ID and a value. | Errors added nothing to the line. | The router records the message of every error. |

A program that reads the current file and removes it afterwards still loses the lines between those two steps. The gateway cannot know how
much it has read, so the manual says to rename the file first.

**Cost.** Two `stat` calls before and after each write, which concurrent lines share. A line can appear more than once. Error messages,
which can quote metadata, are in a log that no erasure reaches.

**Tests.** `tests/security/test_audit_log.py`.
