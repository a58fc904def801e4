# Bug 39.2: a move in two passes waited for `--lost`

**Found by** an independent tester of the fixes for recovery (a model). The fix of [bug 32.3](bug-32-03-shutdown-on-a-full-disk.md) had caused it.

**How it showed.** All nodes were copied by `rsync -a` while they ran, and again after SIGTERM. On the new machines, every shard waited.

**Cause.** The copy had both `ID.running` and `ID.stopped`. So has a stopped directory over which an old copy was restored, which must count as a crash.

**Fix.** A shutdown also truncates the file `ID.state`, which needs no free space. That file keeps its name, so it comes from the version that was copied last,
like the logs. It decides if both other files exist.

The truncation alone was rejected. One pass that overlaps the shutdown could copy old logs and then the truncated file.

**Cost.** One more synced file at each start. Without `--delete`, a first pass under writes can still leave an obsolete log that is shorter than its marker
says, which counts as damage. That was read from the code, and not reproduced.

**Tests.** `test_copy_in_two_passes_needs_no_operator_after_a_shutdown` in `tests/cluster/test_lost_disks.py`.
`test_old_copy_over_a_directory_cancels_its_shutdown_record` guards the other order. The simulator has no files.
