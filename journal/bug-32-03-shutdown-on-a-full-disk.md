# Bug 32.3: nodes that were moved off full disks waited for `--lost`

**Found by** an independent tester of the fixes of recovery (a model). The fix of [bug 1.17](bug-1-17-two-processes-under-one-name.md) had caused it.

**How it showed.** The disks of a majority filled up. All nodes were stopped with SIGTERM and moved to other machines, where every shard waited.

**Cause.** The shutdown was recorded in the database, which a node no longer writes after a failure. So the copies looked like those of crashed nodes.

**Fix.** A process creates an empty file when it opens the database, and renames it when it exits. The owner's row names that file. A failed
rename is logged.

**Cost.** One more fsync of a file and of a directory at each start.

**Test.** `test_nodes_that_are_moved_off_full_disks_need_no_operator` in `tests/cluster/test_lost_disks.py`.
