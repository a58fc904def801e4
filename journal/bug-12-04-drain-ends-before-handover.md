# A drain ended before the handover

**Found by** an independent tester of the fixes to storage and recovery (a model).

**How it showed.** With one replica, reads of a pack failed during a drain. `nodes drain --wait` said that the node could be stopped, while
the node still kept its replica for the handover. After `nodes remove`, 8,191 texts existed only on the removed disk.

**Cause.** The controller counted only the replicas that a shard's configuration names.

**Fix.** It also counts a replica that a running node still reports. With one replica a shard, a stopped node's last report counts too,
unless the node is declared lost.

**Cost.** A drain lasts until the handover has reread the shard's texts.

**Limits.** Reports are not stored, so a new controller does not know a stopped node's, and a restarted node reports a replica only once it
has opened it. With several replicas, a stopped node is drained without a handover, because a dead machine must be replaceable.

**Test.** `test_drained_node_hosts_its_replica_until_the_handover_ends` in `tests/storage/test_last_text_copy.py`. Its case with a
starting node is an expected failure.
