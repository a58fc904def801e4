# Bug 40.3: one hung disk stalls a model upgrade (open)

**Found by** an independent tester of recorded histories (a model).

**How it showed.** With a hung disk on one node, or on the standby controller, an upgrade did not switch in the 30 s observed. `status` named
the process. A second run showed the same.

**Cause.** The process still sends heartbeats. An upgrade waits until every live controller and gateway has stored the model, and until every
searchable replica is ready.

**Why it is open.** No change was built, because none is both small and clearly safe. The controller cannot tell a hung disk from a slow
build. A timeout would therefore switch without replicas that are merely slow, and lose their search capacity. It would also break the
documented rule that the switch waits for every serving replica. Skipping the standby would let a controller take over without the active
model.

**Effect.** The old model keeps serving, and nothing is lost. The upgrade continues once the operator stops the process that `status` names.

**Test.** `test_upgrade_switches_despite_one_hung_disk` in `tests/drift/test_upgrade_faults.py` is expected to fail.
