# Bug 19.3: the dashboard shows contexts from two versions

**Found by** an independent tester of the clients (a model).

**How it showed.** A document is amended between opening the contexts of two of its hits in the dashboard. They show different versions without a
warning.

**Cause.** `createRangeReader` in `neighbors.js` compares only the passages of its own hit.

**Fix.** A search remembers the first `digest` of each document (bug 19.2). A context with another one asks for a new search.

**Test.** `test_contexts_of_two_hits_show_one_version` in `tests/dashboard/test_dashboard_consistency.py`, which failed before the fix.
