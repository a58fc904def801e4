# Bug 63.4: SIGTERM waited for the repair of a whole pack

**Found by** an independent tester of the core (a model).

**How it showed.** A node had lost its packs, and had 600 ms of delay to its peers. It exited 31 s after SIGTERM, instead of 2 s.

**Cause.** One step of the repair fetches all texts of a pack, and a shutdown waits for the running steps.

**Fix.** A shutdown ends the step after its current fetch. The copies so far are stored, as after a timeout, and the next start fetches the rest.

**Limit.** The step still occupies a repair thread, so on a node with few threads the repair of a drifted replica can wait for it.

**Test.** `test_shutdown_interrupts_the_repair_of_a_pack`, which failed before the fix. The simulator has no packs.
