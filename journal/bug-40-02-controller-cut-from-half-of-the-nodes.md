# Bug 40.2: a controller that is cut off from half of the nodes stays active

**Found by** an independent tester of recorded histories (a model).

**How it showed.** The active controller was cut off from two of four nodes. After one of those two was killed, writes failed for the 40 s
observed, although the standby could reach all three running nodes. Killing one of the other two had the same effect.

**Cause.** A node could report only over its own link to the active controller, and a takeover needed calls from more than half of all nodes.

**First fix.** Exactly half suffice if the standby's view shows that fewer than half report to the active controller. That ended only the
second case.

**Fix.** A node that has reached no controller for 4 s sends its heartbeats through another node, as a gateway does. The controller then
hears from all running nodes, and leadership does not change. For the protocol, a forwarded heartbeat is only a delayed one. A node forwards
only over its own direct link, so there are no cycles. The 4 s leave a standby the time to take over if most nodes are cut off.

A restarted node takes the relays from its stored view. A copy of its disk in another cluster would thus have joined the original cluster. A
node therefore keeps the file `controllers` like a gateway, and uses no relay if all of its `--controllers` are new, or one is foreign.

**Rejected.** With a lower threshold for a takeover, two controllers that reach opposite halves would replace each other every few seconds.
Forwarding by the standby would not help a cluster with one controller, or one whose controllers are cut off from each other.

**Limit.** A node that reaches neither the active controller nor any node that does still counts as dead.

**Cost.** A node that is cut off counts as dead for at least 4 s, and about 1 s more for each relay that it tries in vain. The failure of its
relay can make it count as dead again for a moment. After 4 s without an active controller, each round of attempts includes one node, which
takes up to 300 ms. A standby with an outdated view may take over once without need.

**Tests.** `test_standby_takes_over_for_half_of_the_nodes_once_a_node_fails` in `tests/operations/test_controller_failover.py`,
`tests/operations/test_relayed_heartbeats.py`, `tests/simulator/relayed_heartbeat_test.cpp` and `simulate --relay-heartbeats`.
`test_isolated_majority_that_was_declared_lost_gives_no_outdated_answer` had left the isolated nodes a link to the third, and now cuts it too.
