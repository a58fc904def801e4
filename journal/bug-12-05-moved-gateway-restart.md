# Bug 12.5: a moved gateway forgot the mismatch at a restart

**Found by** an independent tester of the fixes of recovery (a model).

**How it showed.** While the new controller was down, a restarted gateway acknowledged puts in its old cluster.

**Cause and fix.** The mismatch was only in memory. The file `controllers` stores it.
[bug-10-03-moved-gateway-serves-old-cluster.md](bug-10-03-moved-gateway-serves-old-cluster.md) has the details.

**Test.** `tests/operations/test_moved_gateway.py`.

**Simulator.** It does not run the changed code, because it has no gateways.
