# Bug 53.3: nodes with a relay prevent a standby's takeover

**Found by** an independent tester of the fixes for the controller (a model).

**How it showed.** The active controller lost its links to two of three nodes, 5 s apart, and to the gateways. The standby did not take over,
so a key could not be revoked for the 25 s observed.

**Cause.** Since the fix of bug 40.2, a node that had found a relay sent the standby no more heartbeats, and the standby stopped counting it.

**Fix.** Such a node already probes every controller after each heartbeat. The probe now names the node, and a standby counts it like a refused
heartbeat. For the rule on exactly half of the nodes, a node that calls the standby no longer counts as reporting to the active controller.

**Cost.** One new field, `CommandTicketRequest.relayed_node`, which older controllers ignore.

**Tests.** `test_relayed_nodes_count_toward_a_takeover` in `tests/operations/test_relayed_heartbeats.py`. With relays, the write in
`test_standby_takes_over_for_half_of_the_nodes_once_a_node_fails[node-2]` no longer proved a takeover, so that test now asserts the active
controller too.

The simulator has no scenario for it. It runs a controller's `Coordinator`, which the fix does not change, and models the election as a lease. It runs
none of `TakeoverMonitor`, `AdminService` and `ControlClient`.
