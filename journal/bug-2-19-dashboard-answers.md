# Bug 2.19: the dashboard showed wrong or incomplete answers

**Found by** an independent tester of the dashboard (a model), in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| After an amendment, the context showed the old rent in one clause and the new one in the next. A deleted contract ended after clause 4 of 12. | Each click read only the new passages, and a 404 counted as the end. | Each click also reads the passages on display, and shows nothing more if one has changed. |
| "More results" showed an ID twice, with different texts. | Pages are read at different times. | Before a page is shown, the earlier hits from its documents are read again. |
| An error replaced the partial warning, and the warning named only the first partial page's shards. | The status line held one answer. | The search collects the shards that any page left out, and every status includes the warning. |
| With an en dash, `termination –breach` searched for "breach". Pasted phrases were cut short or ignored. | One regular expression knew `-` and four quotation marks, each in one direction. | Every Unicode dash and quotation mark counts. A mark's position decides whether it opens, closes or is an apostrophe. |

`'tenants' rights'` stays ambiguous, and is read as the phrase `tenants`. The page says which conditions it has applied.

**Cost.** A click on the context reads all of it again. A further page costs a get for each earlier hit from the same documents, and those
appear in the audit log.

**Tests.** The first four of `tests/dashboard/test_dashboard_consistency.py`, which failed before the fix.
