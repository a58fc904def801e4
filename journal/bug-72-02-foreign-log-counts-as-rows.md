# Bug 72.2: another program's log made an erased `database.corrupt` count as a release's

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** An erasure left only the operator's `fsck.log` in the directory. After a restart, erasures waited for it as for a fork, even once that
file was deleted.

**Cause.** The fix of [bug 66.1](bug-66-01-fork-under-the-first-release.md) took any `*.log` for a write-ahead log.

**Fix.** Only the database's own file names count.

**Test.** `NodeStorageTest.foreign_log_does_not_count_as_the_quarantine_of_a_release`, which failed before the fix.
