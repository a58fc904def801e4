# Bug 66.1: a fork made under `41f7d39` is not recognized after the upgrade (partly open)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Under `41f7d39`, a shard continued from two old disks, and the third node had the only copy of a write. If that node had moved
its database to `database.corrupt`, an erasure deleted it after the upgrade. If the node returned only after the upgrade, it replaced its replica.

**Cause.** `is_forked` tests only `ShardConfiguration.recoveries`, which `41f7d39` did not record.

**Fix.** A node marks a release's `database.corrupt` as forked if it has a table or a write-ahead log. This also closes the rest of
[58.3](bug-58-03-forked-quarantine-of-a-release.md), and removes the code that opened a copy of that database. An erasure now deletes
`handed-over` last, so that its remains after a crash do not look like a release's directory.

We considered keeping only a database of format 1 or one with an unreadable log. But a later release may have migrated the forked database
before its quarantine, so neither the format nor the comparison rules out a fork.

**Cost.** Erasures wait until the operator removes such a directory, even without a fork, and deleted passages stay in it until then. This is the
wait of [56.2](bug-56-02-released-quarantine-marked-as-forked.md) and [60.1](bug-60-01-interrupted-salvage-blocks-erasures.md), which we rank
below lost data. The upgrade's own `erase --wait` names the directory. No shard stops.

**Still open.** A node that returns only after the upgrade can lose the write. An intact one replaces its replica. From the code, a damaged one
with readable logs passes the comparison and is erased, although both runs of the finder's script with such damage kept the database.
The changelog's first upgrade step avoids the loss. We examined three fixes, and built none:

- *Compare with the configuration.* It holds no epoch start from before the last activation under `41f7d39`.
- *Compare with the primary's log.* That works only until the log is trimmed past the fork. In the test below, without its erasure, the replica already
  stays out of sync instead of being replaced. After a trim, the primary knows only the last trimmed entry, which has a later epoch and position than
  the replica's last. A replica that merely lags looks the same, so halting on it would halt healthy shards.
- *Keep a copy of each migrated replica that a snapshot replaces.* That needs a new stored mark and a new step in every snapshot installation. A node
  that merely lagged at the upgrade would need twice its disk space to catch up, and would block erasures. We judged that too large a change to land untested.

**Tests.** In `tests/storage/test_forked_damage.py`, the cases `manifest` and `table+unrecorded` of `test_forked_quarantine_of_a_release_is_retained`
failed before the fix. So did `test_quarantine_of_a_release_blocks_erasures_only_until_it_is_moved`, which replaces the test of 60.1.
`tests/unit/replica/node_storage_test.cpp` covers the marker and the order of the deletion. The simulator has no files.

`test_intact_replica_with_an_unrecorded_fork_is_retained` is expected to fail. It deletes the recoveries from the shard's record in etcd, and passes
without that step.
