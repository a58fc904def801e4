# Bug 39.4: a damaged database lost the last copy of a text of a shard that had moved

**Found by** an independent tester of the fixes for recovery (a model).

**How it showed.** One text was damaged on two replicas. The third node was dead, its shard had moved, and the controller had changed. That node
returned with a damaged manifest, and moved its database without a handover. The next erasure deleted the only intact pack.

**Cause.** The fix of [bug 34.1](bug-34-01-damaged-replica-hands-over-nothing.md) handed over the shards that the node had assignments for. A new controller sends
none for a shard that the node neither hosts nor reports.

**Fix.** The pack directories say which shards need a handover, and the handover guards the deletion of `database.corrupt/` instead of the move. The
node reports the pending shards, gets their assignments, and tries each in turn. It writes the marker `handed-over` after the last, so a restart resumes
the work. Until then, an erasure, a drain and the replacement of another damaged database wait. A drain also waits for a closed, damaged replica,
which it used to overlook.

**Cost.** One field in the heartbeat, and the marker. A node whose database is damaged again before the handover has ended keeps that database.

**Test.** `test_damaged_database_hands_over_a_shard_that_moved_under_an_earlier_controller` in `tests/storage/test_last_text_copy.py`. The simulator has no texts,
but runs the controller's part in `DamagedStorage.new_controller_sends_the_assignment_of_a_quarantined_shard_that_has_moved`.
