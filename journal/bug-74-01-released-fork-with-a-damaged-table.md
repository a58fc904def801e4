# Bug 74.1: a fork from a release was erased if its node returned with a truncated table

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** As in [bug 72.4](bug-72-04-unreadable-database-of-a-release.md), but the database still opened, and only its log was unreadable.

**Cause.** Opening created an empty `published`, so the fix of 72.4 did not apply. `may_be_forked` then read the missing `absent_nodes` of a
release's recovery as an empty list.

**Fix.** If a replica's position is unreadable, every recovery that a release recorded may have dropped its writes.

**Cost.** In an upgraded cluster, erasures can wait for a damaged database without a fork, if both its `published` record and its log are unreadable.

**Test.** `LostDisk.unreadable_log_may_be_forked_by_a_recovery_that_a_release_recorded`, which failed before the fix. No tester has seen the fix.

**Failed attempt.** Testing for a `previous_epoch` of zero also matched each shard's first activation in this release.
