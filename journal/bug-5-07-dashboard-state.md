# Bug 5.7: the dashboard kept a revoked user's queries, and had four smaller faults

**Found by** an independent tester of the dashboard (a model), in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A reload, Back and Forward showed a revoked user's queries. | A 401 cleared the page, but not the session storage. | Any 401 for the stored key clears it. |
| A mistyped key lost a shared link's search. | Signing in moved the search into that key's storage, which the next key discards. | The page tries a key before it stores it. |
| The offered counts stayed after a phrase or another row had changed. | Only the offer's own row was watched. | Any edit that changes the count's request hides the offer. |
| Removing a filter did not search again beside an empty row. | The search waited for a valid form. | Incomplete rows are no part of a search. |
| "All metadata" did not show a long value in full. | The style sheet cut values in both states. | The full state wraps them, and the button appears when one is cut. |

The tester also suspected that following "Link" puts the query in the browser's saved history. That was not reproduced, but the link is only
for copying, so a click on it no longer navigates.

**Cost.** Signing in takes one more request.

**Tests.** The last five of `tests/dashboard/test_dashboard_consistency.py`, which failed before the fix.
