# Bug 72.4: a fork from a release was erased if its node returned with a damaged manifest

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** Under `183e2a3` or `5c69bda`, a shard continued from two old disks. The third node returned after the upgrade with a damaged manifest,
and an erasure deleted the only copy of a write.

**Cause.** Without a published point, `may_be_forked` tests only `absent_nodes`, which no release recorded.

**Fix.** The quarantine marks a database as forked if it has tables or write-ahead logs, but no `published` after the salvage.

**Cost.** Erasures wait until the operator removes such a database, even without a fork. That includes one of this release that cannot be opened and has
also lost `published`. No shard stops.

**Test.** `test_unreadable_database_of_a_release_is_retained_without_a_recorded_absence`, which failed before the fix. The simulator has no files.
