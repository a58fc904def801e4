# A drain ended before the handover

**Found by** an independent tester of the fixes to storage and recovery (a model).

**How it showed.** With one replica, reads of a pack failed during a drain. `nodes drain --wait` said that the node could be stopped, while
the node still kept its replica for the handover. After `nodes remove`, 8,191 texts existed only on the removed disk.

**Cause.** The controller counted only the replicas that a shard's configuration names.

**Fix.** It also counts a replica that a running node still reports. With one replica a shard, a stopped node's last report counts too,
unless the node is declared lost.

That first fix left two gaps: a restarted node reports a replica only once it has opened it, and a new controller has no report of a stopped
node. So each heartbeat also has the number of replicas on the node's disk, or says that the database is not open yet. The controller keeps
the last number across a restart of the node. Without one, it counts one replica for a node that is draining or stopped.

**Cost.** A drain lasts until the handover has reread the shard's texts. A running node that cannot open its database must be stopped before
its drain ends. With one replica a shard, a stopped node that the active controller has never heard from must be started or declared lost.

**Limits.** With several replicas, a dead node is drained without a handover. Waiting for it would keep a failed machine from being replaced.

**Test.** `test_drained_node_hosts_its_replica_until_the_handover_ends` in `tests/storage/test_last_text_copy.py`.
