# Bug 49.1: a node that was declared lost still deleted the writes that only it had

**Found by** an independent tester of recovery and storage (a model).

**How it showed.** With the faults of [bug 44.2](bug-44-02-damaged-node-deletes-forked-writes.md), an erasure deleted the damaged database in two cases. In one, the
shard had moved away and had no pack yet. In the other, `--lost` came after the recovery.

**Cause.** An unreadable database listed no shards, so only those with a pack or an assignment were compared. The declaration reached the shard's
configuration only with an activation.

**Fix.** The file `published` lists the shards and their points, as bug 44.2 describes, and a shard without a readable record is compared too.
Declarations no longer matter, and `EpochStart.lost_nodes` is gone.

**Cost.** That of bug 44.2.

**Tests.** The `manifest` cases of `test_fork_of_a_moved_shard_is_retained_after_a_crash_during_the_quarantine` and
`test_damaged_database_with_an_unreported_fork_is_retained` in `tests/storage/test_forked_damage.py`.
