# Bug 35.7: a backup did not end while a large document was rewritten

**Found by** an independent tester of the fixes of keys, backups and phrases (a model). The fix of bug 26.1 caused it, so no release had it.

**How it showed.** A document of 116 MB was updated without a pause. The backup was still running after 60 s, instead of ending in 11 s.

**Cause.** Each reply held 32 MiB, and each update gave all passages new versions.

**Fix.** The command doubles the limit whenever it gets a passage twice, up to 512 MiB. A backup still waits for a pause in the rewrites of a
larger document.

**Test.** `test_backup_ends_although_a_large_document_is_rewritten_before_every_reply` in `tests/backup/test_large_documents.py`, which failed
before the fix.

**Still open above 512 MiB.** With a document of 560 MB that was updated before each of six replies, the backup ended only after the updates.
Each reply is appended to the backup meanwhile. Two designs were considered, and neither was built:

- Later replies could fetch the versions of the first listing. Nodes purge a replaced version after 10 to 20 s, so this only moves the limit.
- The command could hold the document's lock across replies and gateways. That needs a new protocol, and refuses the document's writers for that long.

A third was built: the limit kept doubling beyond 512 MiB. With an update before every reply, a document that takes 560 MB in a reply was saved
after seven replies, but the gateway's peak memory was 1.9 GiB. At 1.2 GB it was 3.7 GiB, and the backup failed at the client's limit of 1 GiB for
a body, which is [37.7](bug-37-07-export-reply-exceeds-the-client-limit.md) again. It was not kept, because it turns a wait into a failure, and leaves a gateway's memory unbounded.

`test_backup_ends_although_a_rewritten_document_exceeds_the_largest_reply` is expected to fail. Its proxy limits replies to 32 MiB, because the
full size takes 83 s.
