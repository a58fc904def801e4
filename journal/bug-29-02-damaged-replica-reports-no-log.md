# Bug 29.2: damage in a different shard on each node left shards waiting for an operator

**Found by** the developer of the recovery fixes (a model), from a failure of `test_cluster_recovers_from_a_damaged_table_on_every_node`.

**How it showed.** On a heavily loaded machine, that test never ended in 4 of 6 runs. One node found its damage before the others had started, and
was evicted from every shard. The next node then closed its damaged replica. That shard had two intact replicas, but only one of them in sync, and
waited for good, which breaks K14.

**Cause.** A recovery needs the logs of a majority of the voters, all in sync, because one disk may be outdated. A closed replica reported nothing,
although only a table of its texts was damaged and its log was intact.

**Fix.** A node reports the last entry and the last published entry of each closed replica's log. The planner counts that log toward the majority
if it reaches the committed entry, and the elected log contains its published entry. The closed replica never becomes a member. The node omits the
log of a copied database or a disputed replica.

If the elected disk is current, it holds every committed entry. If it is outdated too, it still holds every acknowledged write, because an
acknowledgement waits until each in-sync replica has synced a published position that covers the write.

**Failed attempt.** The first version required the elected log to be as long as the closed one. A primary that stops during a write, or after the
first entry of a new epoch, has the longer log, so the shard still waited.

**Cost.** Beside a damaged replica, a second disk that was rolled back unnoticed can drop a write that was never acknowledged. A shard still waits if
the closed replica's log is unreadable too, as in [bug 4.20](bug-4-20-tolerated-failures-need-operator.md).

**Tests.** `test_log_of_a_damaged_replica_confirms_the_only_other_one_in_sync` in `tests/storage/test_damaged_files.py`, the
`LostDisk.*log_of_a_damaged_store*` cases of the simulator, and `simulate --damage-databases`.
