# Bug 5.9: a restart lost the incidents that no controller had stored

**Found.** An independent tester of drift and upgrades (a model) caused a drift while the controllers were down, and restarted the node. No
incident was ever listed.

**Cause.** Unreported incidents were kept only in memory.

**Fix.** Each process writes them to the checksummed file `incidents` in its data directory, and reports them after a restart.

**Cost.** One thread, and a synced write for each change of an incident. The write runs in the background, so a crash before it ends still
loses that change.

**Tests.** `test_unreported_incident_survives_a_crash` in `tests/drift/test_model_files.py`.
