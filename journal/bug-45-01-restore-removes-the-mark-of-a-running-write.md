# Bug 45.1: a restore removed the mark of a write that was still running

**Found by** an independent tester of the fixes for backups (a model).

**How it showed.** A document write had stored its marks in an empty cluster. Its gateway was paused during a restore, resumed, and was killed.
`GET /v1/document` answered 200 with 496 of 900 passages.

**Cause.** Since the fix of [37.3](bug-37-03-restore-keeps-marks-of-failed-writes.md), a restore removes all marks. It revoked no
document lock, so the write's fencing token stayed valid.

**Fix.** That of [45.2](bug-45-02-write-spans-a-restore.md). The marks are replaced under a lock of all documents, so their writes can store nothing more.

**Cost.** None beyond that of 45.2.

**Test.** `test_write_that_spans_a_restore_stores_no_passage_after_it[other]` in `tests/api/test_repeated_changes.py`, which failed before the fix.
