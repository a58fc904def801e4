# Bug 63.4: SIGTERM waited for the repair of a whole pack

**Found by** an independent tester of the core (a model).

**How it showed.** A node had lost its packs, and had 600 ms of delay to its peers. It exited 31 s after SIGTERM, instead of 2 s.

**Cause.** One step of the repair fetches all texts of a pack, and a shutdown waits for the running steps.

**Fix.** A shutdown ends the step after its current fetch. The copies so far are stored, as after a timeout, and the next start fetches the rest.

**Repairs of drift waited too,** because the step occupied a repair thread. Two threads of their own now repair the texts. Ending each step after a second was rejected: every step
writes a patch of its pack, and a single fetch can take 15 s. A node now fetches at most two packs at a time.

**Tests.** `test_shutdown_interrupts_the_repair_of_a_pack` and `test_drift_is_repaired_while_packs_are_copied_over_a_slow_link`. The simulator has no packs.
