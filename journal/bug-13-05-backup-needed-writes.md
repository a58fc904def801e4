# Bug 13.5: a backup needed writes after a failed amendment

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** Without the controller and one node, a backup failed if any document was unfinished.

**Cause.** The gateway read such a document under its lock, and taking a lock is a write.

**Fix.** It lists the versions, reads the locks and marks, and lists again. It takes the lock only if a document is locked or has changed.

That first fix still needed a write after a gateway's crash, because only a later lock request revokes its lock. The backup now watches such
locks for the 3 s after which a request would revoke them. If none is renewed or released, it compares its listings as if there were no lock.
A holder that was only paused does no harm: equal listings are one state, and the marks in between say whether that is whole.
That held for an update only after [33.6](bug-33-06-partly-updated-document.md).

**Cost.** One more listing, and two if the lock is needed. Each request for a crashed gateway's documents waits 3 s.

**Test.** `test_backup_of_a_mixture_needs_no_write` and `test_backup_after_a_gateway_crash_needs_no_write` in
`tests/api/test_repeated_changes.py`.
