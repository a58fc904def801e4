# Bug 13.5: a backup needed writes after a failed amendment

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** Without the controller and one node, a backup failed if any document was unfinished.

**Cause.** The gateway read such a document under its lock, and taking a lock is a write.

**Fix.** It lists the versions, reads the locks and marks, and lists again. It takes the lock only if a document is locked or has changed. The
lock of a crashed gateway counts until a later lock request revokes it.

**Cost.** One more listing, and two if the lock is needed.

**Test.** `test_backup_of_a_mixture_needs_no_write` in `tests/api/test_repeated_changes.py`.
