# Bug 4.2: a gateway without its link to the controller missed failovers and upgrades

**Found.** Three independent testers (models) cut only that link. After a failover or an upgrade the gateway failed its requests, and stayed
ready.

**Cause.** Only a controller's reply to a heartbeat changed the gateway's view, and an upgrade skips members that seem dead.

**Fix.** A gateway that has tried every controller sends its heartbeat to a node, which forwards it. The gateway thus stays a live member,
gets each view, and an upgrade waits for it. It probes the controllers meanwhile, and returns to the direct link when the active one
answers. One part is open, and no fix was attempted for lack of time: a restarted node does not serve until a controller has issued a new
epoch. That rule is what keeps a node with an outdated disk from answering.

**Cost.** While no controller is active, each round of attempts includes one node, which takes up to 300 ms if that node is paused.
Operators' commands are not relayed.

**Tests.** `test_gateway_without_controller_link_follows_upgrade_and_failover` in `tests/drift/test_upgrade_faults.py`.
`test_restarted_node_serves_without_a_controller` there is expected to fail.
