# Bug 34.2: the rebuild of a damaged database gave an unconfirmed copy a vote

**Found by** an independent tester of replication and recovery (a model), as a lead from reading the code.

**How it showed.** Two replicas differed, and the third was a copy of one of them. A table of the third node was damaged, and it copied the
shard into a new database. That copy then outvoted the other side, which was rebuilt without the operator.

**Cause.** The copy is a snapshot, which has only the applied state. It lacked the mark of an unconfirmed copy. It also lacked the entries
that were published but not applied, which show a fork after a power loss ([bug 9.1](bug-9-01-power-loss-hides-fork.md)).

**Fix.** The mark is written before the snapshot, and an unreadable mark counts as set. The published entries are copied after the snapshot, as
far as the log can be read.

**Cost.** None. A crash between the snapshot and the sync of those entries still leaves them only in `database.corrupt/`.

**Tests.** `test_copy_gains_no_vote_when_its_database_is_rebuilt` in `tests/storage/test_differing_replicas.py`, and
`tests/unit/replica/node_storage_test.cpp`. The lost entries were shown only by the unit test, not on real processes.

**Simulator.** It does not run the changed code, which copies a shard between two RocksDB databases.
