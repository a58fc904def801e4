# Bug 13.1: a repeated change succeeded and left most matches

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** Two updates overlapped, and the first one's gateway crashed. Its repetition got a 200, but about 47,000 of 50,000 passages
lacked the wall.

**Cause.** A skipped match counted as a later write unless a lock had recorded a copy of the field. Updates of plain passages recorded none.

**Fix.** A repetition that skips a match which needs the change is always refused. Recording the missing copies was rejected, because a client
can copy a field too.

**Cost.** A match that was created later causes a 409 too.

**Test.** `test_repetition_reports_no_success_after_an_update_of_plain_passages` in `tests/api/test_repeated_changes.py`.
