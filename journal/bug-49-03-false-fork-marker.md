# Bug 49.3: a false `forked` marker blocked every erasure

**Found by** an independent tester of recovery and storage (a model). The first fix of bug 44.2 had caused it.

**How it showed.** A node was declared lost, and got an empty disk. Later, one bit flipped on that disk, and no erasure ended any more.

**Cause.** A shard that the database had never held counted as an unreadable log, and a shard that had moved away named the node as lost for good.

**Fix.** The file `published` of [bug 44.2](bug-44-02-damaged-node-deletes-forked-writes.md) has a record for each shard of the cluster, which says so if the shard is not stored.

**Cost.** One more sync at each start.

**Tests.** `test_damaged_database_of_a_node_that_was_replaced_after_lost_is_erased` in `tests/storage/test_forked_damage.py`, which fails in three of three
runs with the commit before the fix.
`test_damaged_database_is_erased_if_it_never_held_a_shard_that_recovered_without_its_node` passes there. Both fail if the
record for a shard that is not stored is left out. The simulator has no files.
