# Bug 50.2: a load that spanned a restore stored a copy outside its wall

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A load of a renamed contract began in an empty cluster, and its gateway paused during a restore. The load then succeeded without the fields of
the restored original, and a walled key saw the copy.

**Cause.** The search for copies precedes the document lock, so the lock of [45.2](bug-45-02-write-spans-a-restore.md) did not cover it.

**Fix.** Each shard names its last restore with its candidates, and again when the write reads it under the lock. If the two differ, the write gets a 503, and its
repetition searches again.

**Cost.** One more field in two replies between processes.

**Test.** `test_load_that_spans_a_restore_stores_no_copy_without_its_fields` in `tests/backup/test_unfinished_restore.py`.
