# Bug 4.1: a restart during a rebuild stopped the shard

**Found by** an independent tester of the storage layer (a model).

**How it showed.** One of three nodes was copying its shard onto an empty disk. A second node restarted with its disk intact. The shard refused
writes and was left out of searches until the copy ended.

**Cause.** While the second node was down, the planner put the copying replica into the in-sync set, as the only way to a majority. It then
waited for that epoch's activation, because every member of the set was alive and none was stalled.

**Fix.** A member that lacks committed entries does not count as healthy in an unprepared epoch, if another voter has caught up or has
restarted with a longer log. The next epoch is chosen by the same safety rules as any other.

Preferring the longest log at all times was rejected. Two replicas that catch up together would displace each other with every report, and so
would a replica that the primary cannot reach. A new incarnation triggers the change once, and a caught-up voter has proved its link.

**Cost.** One more epoch in this case.

**Tests.** `FailureDuringRebuild` in `tests/simulator/availability_test.cpp` kills, pauses or partitions the primary or the secondary.
`test_restarted_replica_serves_before_the_rebuild_ends` in `tests/cluster/test_slow_rebuild.py` uses real processes.
