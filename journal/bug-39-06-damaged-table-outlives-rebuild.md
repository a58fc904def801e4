# Bug 39.6: a damaged table outlived the rebuild of its replica

**Found by** an independent tester of the fixes for recovery (a model).

**How it showed.** A table was damaged at a restart of all nodes, and soon every replica was verified again. Later, while another node was down, a compaction met
the table, and all shards of its node stopped taking writes.

**Cause.** A node keeps a damaged database if a shard still needs it after 5 s. It then deletes only the rows of the damaged replica, and never
reconsidered the database.

**Fix.** The node marks a kept database as `suspect`, and reports that. The controller grants a rebuild to one such node at a time, while each of its shards
has a searchable majority without it. The node then verifies the checksums of its tables. If one is damaged and the grant still stands, the node leaves
service and replaces the database as usual. Otherwise it deletes the marker.

A longer timeout would only move the race. Without the grant, two damaged nodes could leave together and stop their shards.

**Cost.** Two fields in the heartbeat protocol, one read of all tables, and a second short absence of the node. A shutdown waits for that read.
If another node dies before the replacement, the shards still need the damaged node, as after any two simultaneous faults. Since
[bug 42.6](bug-42-06-compaction-of-a-kept-damaged-table.md) they take writes meanwhile, as `test_kept_database_serves_if_another_node_dies_before_its_replacement` shows.

**Tests.** `test_kept_database_with_a_damaged_table_is_replaced_later` in `tests/storage/test_damaged_files.py`, and
`LostNodesTest.rebuild_grant_needs_a_majority_without_the_node_and_has_one_holder`. The simulator has no tables, but runs the controller's
part in `DamagedStorage.rebuild_grant_has_one_holder_and_ends_with_the_failure_of_another_node`.
