# Bug 58.1: one foreign file retained all of `database.corrupt`

**Found by** an independent tester of the fixes for damaged databases (a model).

**How it showed.** The operator had saved `CURRENT.bak` in a damaged database. Its log kept a deleted ID through every scheduled erasure.

**Cause.** Since the fix of bug 56.4, the check for foreign files failed before any deletion.

**Fix.** An erasure deletes the database's own files and `database.differing`, and then waits for the foreign file.

**Cost.** None. A foreign file behind a link still prevents the deletion, because the operator may have reused the target.

**Test.** `test_foreign_file_retains_no_file_of_a_damaged_database` in `tests/storage/test_erasure.py`.
