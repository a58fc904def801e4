# Bug 32.2: a revived `--lost` declaration let a revoked key keep working

**Found by** an independent tester of the fixes to recovery and the controller (a model).

**How it showed.** etcd was restored to a time at which node-0 was declared lost, while node-0, node-1 and a gateway were paused. Those were
half of the four key voters. A revocation succeeded, and that gateway then renewed its lease with the two nodes and accepted the key.

**Cause.** The fix of [bug 27.1](bug-27-01-revived-lost-declaration.md) distrusted an inherited declaration only in the planner. The routes
carried the bare flag, so a gateway counted node-0 as stopped for good, and replaced the voters without a majority of the old ones.

**Fix.** `ClusterModel::is_node_gone` holds only for a node that was declared lost in this tenure and has not run since. It now decides
wherever a declaration stands in for the node: the change of the key voters, the wait for a witness of later writes, the wait for a text's
last copy, and the automatic removal.

Clearing the route's flag altogether would have made the lost nodes voters again after each takeover, and a cluster that has lost its
majority would have had no quorum. So a flagged node still gets no new vote.

The removed names of bug 30.4 can be revived in the same way. A view that knows of a later activation than etcd now also shows that such a
node has joined again, so a gateway's view suffices, and not only that of a node of the same shard.

**Cost.** If the controller changes before the voters have, and most of them are lost, the operator has to repeat `nodes remove --lost`.

**Test.** `test_revocation_awaits_a_voter_whose_declaration_a_restore_has_revived` in `tests/cluster/test_ended_declaration.py`, and
`LostNodesTest`.

**Simulator.** `LostDisk.recovery_waits_for_a_late_replica_whose_declaration_a_restore_has_revived` fails without the change to the wait for a
witness. The simulator has no gateways, keys or texts, so it does not check the other changes.
