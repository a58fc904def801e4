# Bug 34.4: `--lost` on a running node gave up replicas that were serving

**Found by** an independent tester of replication and recovery (a model), as a lead from reading the code.

**How it showed.** Two nodes were declared lost, started with new disks, and caught up in one shard while another shard kept waiting. The
operator repeated the command, as [recovery.md](../docs/recovery.md#lost-disks) asks after a change of the controller. When both nodes were then
paused, the first shard continued from its third replica alone. A pair that is only cut off would keep answering beside it.

**Cause.** A declaration recorded every incarnation of the node that a configuration names. For a running node, those include the
incarnations that serve from its new disk.

**Fix.** A declaration leaves out the incarnation that the node reports for a shard at that time. Earlier incarnations stay covered, so a shard
that waits for an earlier process of that name continues as before.

**Cost.** If the node fails later, such a shard treats it like any other failed node, and may wait for another declaration.

**Test.** `test_declaration_does_not_cover_the_replicas_of_a_running_node` in `tests/cluster/test_ended_declaration.py`.

**Simulator.** `simulate --declare-lost --repeat-declarations` has this fault. Without the fix, 59 of 1,000 seeds fail.
