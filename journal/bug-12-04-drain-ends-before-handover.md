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

With several replicas, a dead node was still drained without a handover, so that a failed machine could be replaced. Its disk may hold the
last intact copy of a text, though. Waiting for the node would never end, and is not needed if the shard proves that it lacks nothing. So each
replica reports whether it has reread all its texts since it opened, and has an intact copy of each live one. A dead node's replica counts
until every replica of the shard reports that, including the one that the move has just created. Without a full report of the node, the
controller requires it of every shard. This rule replaced the special case for one replica.

**Cost.** A drain lasts until the handover has reread the shard's texts. A running node that cannot open its database must be stopped before
its drain ends. The drain and the removal of a dead node wait for the first scrub of the new replicas' texts, whose steps are 32 times
as large as those of later passes for that reason: up to 40,000 texts a second on a node, by its pacing. `nodes remove` repeats its request for 15 s. The rebuild itself is not delayed. While a text has no intact copy, the node must be started or declared lost.

An independent tester (a model) measured 78 s for 100,000 passages before the steps were enlarged (bug 32.4).

**Tests.** `test_drained_node_hosts_its_replica_until_the_handover_ends` and `test_dead_node_is_not_drained_while_it_has_the_last_intact_copy` in
`tests/storage/test_last_text_copy.py`. `test_moved_replica_hands_over_the_last_intact_copy` waited for the wrong success of `drain --wait`, and now
waits for the move instead.

**Simulator.** It has no texts or handovers. `DamagedStorage.node_is_needed_until_it_has_listed_no_stored_replica` runs the controller's count
across restarts of the node and the controller.
