# Bug 49.6: a shard whose primary had left an unreachable node was never balanced

**Found by** an independent tester of recovery and storage (a model), who read the fix of [bug 40.1](bug-40-01-primary-that-no-gateway-reaches.md).

**How it showed.** A unit test confirmed the lead. While no gateway reached the first node of each shard, a new node received no replica, and
the controller kept reporting that the shard "is changing its members or its primary".

**Cause.** The planner chooses the primary from `list_preferred_nodes`. The balancer and the state report compared its result with the stored
order of the nodes, so the shard never counted as converged.

**Fix.** All three use `list_preferred_nodes`. This also covers a primary that has left a hung disk.

**Cost.** None.

**Tests.** The two `moved_primary` tests in `tests/unit/controller/node_reachability_test.cpp`, which run the coordinator on simulated time.
In the simulator, `UnreachablePrimary.leaves_no_pending_condition_of_the_shard` checks the state report under seeded restarts. The balancer's
change does not run there: with one shard, the replica counts of two nodes never differ by two.
