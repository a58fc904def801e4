# Bug 61.1: an upgrade switched although a serving replica was not ready

**Found by** a developer (a model), who compared the fix of [bug 40.3](bug-40-03-hung-disk-stalls-model-upgrade.md) with promise R16.

**How it showed.** In the simulator, a replica whose disk hung was still routed as `verified` when the upgrade stopped waiting for it. R16 says
that the switch needs every serving replica to be ready. No wrong or partial answer was seen.

**Cause.** That fix exempted such replicas from the condition of the switch, but left them in the routes.

**Fix.** The exemption is gone. The route shows a replica whose disk hangs as `unverified`, so it serves no searches, as long as the other
replicas are a searchable majority. Otherwise it keeps serving, and the switch waits for it.

**Cost.** If one file operation takes 4 s during an upgrade, the node serves no searches until 10 s after it ends.

**Tests.** `HungDisk.stops_serving_searches_before_the_switch`, which failed before the fix, and
`HungDisk.serves_searches_again_if_the_others_are_no_majority` in `tests/simulator/hung_disk_test.cpp`.
