# Bug 40.1: a primary that no gateway could reach was never replaced

**Found by** an independent tester of recorded histories (a model).

**How it showed.** One node lost its links to all gateways, and kept those to the nodes and controllers. The puts of its shards and every
document write got a 503 for as long as the fault lasted.

**Cause.** The planner knew only the heartbeats and the primary's view of its peers. [Bug 4.14](bug-4-14-failing-gateway-stays-ready.md) had added just an alert.

**Fix.** Each gateway probes every node once a second, and reports the result in its heartbeats. A node that no gateway has reached for 3 s
comes last in the order of preference for the primary role. The planner and its safety rules are unchanged, and the node stays in sync.

- Load is no evidence. The probes have their own connections, and a node that reports an overload is not marked.
- A gateway that reaches no node, or whose last heartbeat is over 1 s old, is ignored.
- Probes do not depend on the role, so a move does not change the evidence. The role returns after 10 s without it.

**Rejected.** The timeouts of writes would be evidence without any probe. But load and slow disks cause them too, and they end when the
role moves, so it would move back in a loop.

**Cost.** One connection, and one empty call a second, for each pair of a gateway and a node. Heartbeats have a new field. Writes wait about
5 s, not the 1.5 s of a dead primary. A new controller knows no marks, so it gives the role back for about 3 s. A gateway that alone cannot
reach a primary still answers 503.

**Tests.** `tests/cluster/test_unreachable_primary.py`, which failed before the fix, `tests/unit/controller/node_reachability_test.cpp` and
`tests/simulator/unreachable_primary_test.cpp`.
