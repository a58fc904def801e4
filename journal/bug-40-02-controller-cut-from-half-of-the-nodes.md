# Bug 40.2: a controller that is cut off from half of the nodes stays active (partly open)

**Found by** an independent tester of recorded histories (a model).

**How it showed.** The active controller was cut off from two of four nodes. After one of those two was killed, writes failed for the 40 s
observed, although the standby could reach all three running nodes. Killing one of the other two had the same effect.

**Cause.** A takeover needed calls from more than half of all registered nodes.

**Fix.** Exactly half suffice if the standby's view shows that fewer than half report to the active controller. That ends the second case.

**What is open.** The tester's script still fails. There, two nodes report to the active controller, and at most two call the standby. A shard
whose majority is cut off from the active controller then has no failover, and stalls a model upgrade. A lower threshold was rejected: two
controllers that reach opposite halves would replace each other every few seconds. The standby would have to measure which nodes it reaches,
and learn the same of a controller that it may not reach. That was not built.

**Cost.** A standby with an outdated view may take over once without need.

**Test.** `test_standby_takes_over_for_half_of_the_nodes_once_a_node_fails` in `tests/operations/test_controller_failover.py`. Its case
`node-0` is expected to fail.
