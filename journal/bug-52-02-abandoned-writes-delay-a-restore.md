# Bug 52.2: clients with a short timeout kept a restore from finishing

**Found by** an independent tester of searches and access control (a model). No release had the bug.

**How it showed.** Three clients with a timeout of 3 s repeated one document write, and `restore` failed after 105 s.

**Cause.** The fix of [50.1](bug-50-01-writers-delay-a-restore.md) relies on the restore's position in the queue of locks. Each holder whose client had left reversed that queue.

**Fix.** The lock shard reverses nothing during a restore. No released log has a restore's entries, so no stored entry changes its outcome.

**Cost.** None.

**Test.** `test_restore_finishes_beside_clients_that_repeat_a_document_write[3]` in `tests/backup/test_unfinished_restore.py`.
