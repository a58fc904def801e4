# Bug 39.3: a move after a crash, a restart and a shutdown waited for `--lost`

**Found by** an independent tester of the fixes for recovery (a model).

**How it showed.** The nodes were killed, and restarted on full disks or without a controller. They were then stopped with SIGTERM and moved. Every shard waited.

**Cause.** The crashed process still owned the replicas, and its successor recorded only its own shutdown.

**Fix.** The file `ID.running` holds the identity of its process and the birth time of the database. At a shutdown, a node renames it to `ID.superseded` for each
earlier process that has the directory's birth time and is not seen running. That needs no open database. A copy with that record counts as the directory
itself, so the next process reports what a restart in place would.

Recording a shutdown for the crashed process was rejected. That would claim more than its successor knew, which may have run on a clone of the block device.

**Cost.** None is known. A node that runs on a copy records nothing for the owner of the original.

**Tests.** `test_move_needs_no_operator_after_a_crash_a_restart_and_a_shutdown` in `tests/cluster/test_lost_disks.py`.
`test_old_copy_over_a_directory_cancels_its_shutdown_record` guards the rule of bug 1.18. The simulator has no files, and the planner gets no new kind of report.
