# Bug 34.1: a damaged database was given up with the last intact copy of a text

**Found by** an independent tester of replication and recovery (a model), as a lead from reading the code.

**How it showed.** One text was damaged on two replicas, and a table or the manifest on the third. The third node rebuilt its replica from
the others, and every read of that text then failed. Its intact pack was deleted at once if the node had kept its database, and otherwise
left in `database.corrupt/` for the next erasure to delete.

**Cause.** Only a running replica handed over its texts. A damaged one has no store from which to read them.

**Fix.** `PackFiles` reads a shard's packs and patches without the database. The handover compares each text with the hash in the peer's
record, so it needs no row of its own. The node hands over to one in-sync replica, as before a snapshot, before it deletes a damaged replica
and before it moves the database. If that fails, it keeps the database, runs the intact shards, and tries each damaged one again every second.

A handover of only the shards that cannot be copied would come after the move, and a crash would skip it.

**Cost.** Before a database is rebuilt, one peer of each of its shards rereads its texts. The newest texts, which are in no pack of the damaged
replica yet, are not handed over. A peer that has packed and then lost one of those gets it only from the other replicas.

**Tests.** `test_damaged_database_hands_over_the_last_intact_copy` and
`test_damaged_replica_in_a_kept_database_hands_over_the_last_intact_copy` in `tests/storage/test_last_text_copy.py`. The simulator has no texts.
