# Bug 12.3: a deposed controller confirmed nodes that were declared lost

**Found by** an independent tester of the fixes of recovery (a model).

**How it showed.** A controller resumed together with paused nodes that had been declared lost. They then served deleted passages.

**Cause and fix.** Any heartbeat reply confirmed a node's view. It does so only within 1 s of a renewal of the controller's lease.
[bug-1-18-outdated-majority.md](bug-1-18-outdated-majority.md) has the details.

**Test.** `tests/cluster/test_paused_majority.py`.

**Simulator.** It does not run the changed code, which is in the controller's RPC handler and reads the age of its lease.
