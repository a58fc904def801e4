# Bug 50.1: clients that repeated a write kept a restore from finishing

**Found by** an independent tester of the operator's tools (a model). No release had the bug.

**How it showed.** Twelve clients repeated a refused write of one document. `restore` failed after 85 s, and left the cluster closed.

**Cause.** Since [45.2](bug-45-02-write-spans-a-restore.md), a restore ends under a lock of all documents. Each earlier holder repeats its refused read for 5 s. The restore
gave up after 10 s, and its next attempt began at the end of the queue.

**Fix.** It waits for 30 s. Every earlier waiter leaves within 10 s, and the last holder 5 s later. Refusing locks during a restore was rejected, because that would
change the outcome of log entries.

**Cost.** Such clients still delay the end of a restore by up to 15 s.

**Test.** `test_restore_finishes_beside_clients_that_repeat_a_document_write` in `tests/backup/test_unfinished_restore.py`.
