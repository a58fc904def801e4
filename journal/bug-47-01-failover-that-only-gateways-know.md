# Bug 47.1: writes stopped after a failover of which only the gateways had learned

**Found by** the script of [bug 4.3](bug-4-03-upgrade-refuses-writes.md), which an independent tester of drift and upgrades (a model) had written. It cuts all
nodes off from the controllers during an upgrade, and failed now and then after that bug's fix. So did its control, which has no running upgrade.

**How it showed.** On four busy cores, 3 of 20 runs got a 503 for every put of one shard: "this node is not the primary". All nodes were healthy and reached each other.

**Cause.** Neither the upgrade nor the load. The nodes' last heartbeats arrive at different times, so the controller can declare one node dead a few
milliseconds before the others. In between, it issued an epoch with another primary. No node could receive that epoch, so the old primary kept its role.
The gateways did receive it, and sent every write to a node that refused it, until the links returned.

**Fix.** If the route's primary refuses a write ticket, and the controller reports that node as dead or is itself unreachable, the gateway asks the shard's
other replicas. That is as safe as a gateway with an outdated route: the old epoch commits only on all of its in-sync replicas, and so stops once one of them has
accepted the new one. A node that was declared lost is not asked.

**Rejected, and not built.**

- Declaring nodes dead together, or demanding a recent heartbeat from the successor, only narrows the window. Links can fail at any interval.
- The controller could keep the old primary in the route until the successor reports. That needs a new stored field to survive a change of controllers.

**Cost.** In that state, each write makes one more call for each replica that it asks in vain, and waits up to 1 s for a paused one. A failover that has reached a node
still needs a controller to finish.

**Tests.** `tests/cluster/test_undelivered_failover.py` cuts the primary's link 2 s before the others. Both of its cases got the 503 before the fix.
`tests/unit/gateway/write_test.cpp` has the lost and the paused replica. The replicas and the planner are unchanged, so the simulator has no new fault.
After the fix, the script's trigger passed 36 of 36 runs, six at a time on the same four cores.
