# Bug 44.2: a damaged node deleted the writes that only it had

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A shard continued from outdated disks, and the node with the later writes had one damaged table or manifest. After `--lost`, that
node rebuilt its replica, and after an erasure no file held those writes.

**Cause.** A node gave up a damaged replica or database as soon as the shard ran without it. Only a running replica compared its log with the
shard's recoveries.

**Fix.** The node reads the published point of each log in the damaged database, and compares it with the recoveries. For an unreadable log, the new
field `EpochStart.lost_nodes` tells whether the shard continued while this node was declared lost. In either case the node does not delete the replica,
and writes the marker `forked` before it quarantines the database. Neither an erasure nor a later quarantine deletes a database with that marker.

Keeping every unreadable log that was absent from a recovery was rejected. An erasure would then wait for the operator after any power loss that
damages one node.

**Cost.** An erasure waits until the operator deletes the marked directory. That includes a node with an unreadable log that was declared lost and had no
later write. A quarantine opens the damaged database once more.

**Still open.** If a majority's file systems are rolled back unnoticed, the third log is unreadable, and nobody declares its node lost, nothing shows
the fork. A shard that has moved away is compared only once its assignment arrives after the quarantine, and a crash before that skips the comparison.

**Tests.** `tests/storage/test_forked_damage.py`, whose `manifest` case is expected to fail, and
`unreadable_log_may_be_forked_from_its_declaration_until_its_node_is_in_sync` in the simulator.
