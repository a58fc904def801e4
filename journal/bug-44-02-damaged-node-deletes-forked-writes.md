# Bug 44.2: a damaged node deleted the writes that only it had

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A shard continued from outdated disks, and the node with the later writes had one damaged table or manifest. After `--lost`, that
node rebuilt its replica, and after an erasure no file held those writes.

**Cause.** A node gave up a damaged replica or database as soon as the shard ran without it. Only a running replica compared its log with the
shard's recoveries.

**Fix.** Each published point is also written to the file `database/published`, and synced before the write is acknowledged. The node compares those
points with the recoveries. If one is forked, or is unknown while the node is absent from a recovery, it does not delete the replica, and writes the
marker `forked`. Neither an erasure nor a later quarantine deletes a database with that marker. A shard that has moved away is compared when its
assignment arrives. The marker `handed-over` is written only after that, so a crash repeats the comparison.

**Failed attempt.** The first fix read the points from the damaged database and kept them in memory. It kept an unreadable log only if its node had been
declared lost. That still deleted the writes of a node that nobody declared, and those of a moved shard after a crash. It also caused
[bug 49.1](bug-49-01-declared-node-loses-forked-writes.md) and [bug 49.3](bug-49-03-false-fork-marker.md).

**Rejected.** Keeping every unreadable log that was absent from a recovery would make an erasure wait for the operator after any power loss that
damages one node. The other disks cannot tell that from a rollback, so the evidence has to be on the third. An unsynced file would prove nothing
after a power loss.

**Cost.** One more `fdatasync` for each group of published positions. It runs on another thread, beside that of the log. With all nodes on one
disk of a busy machine, the median of 400 sequential puts rose from between 6.3 and 6.6 ms to between 7.4 and 8.1 ms, in three alternating runs.

An erasure waits until the
operator deletes a marked directory. That includes one without a later write, if its node missed a recovery and both its log and its `published`
are unreadable, or an earlier release wrote the unreadable log.

**Tests.** `tests/storage/test_forked_damage.py`. In the simulator, `LostDisk.published_point_shows_a_fork_that_no_controller_knows` and
`DamagedStorage.power_loss_under_writes_leaves_no_forked_published_point` check the comparison. It does not run the code for the files.
