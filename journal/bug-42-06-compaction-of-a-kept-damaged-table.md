# Bug 42.6: a compaction took a node with a kept database out of service in a loop

**Found by** an independent tester of the fixes for recovery (a model).

**How it showed.** With the faults of [bug 29.2](bug-29-02-damaged-replica-reports-no-log.md), and three tables in level 0 of the damaged column family, a shard still
waited after 75 s in 3 of 5 runs. That breaks K14.

**Cause.** A node keeps a damaged database while a shard needs it. Each opening started the compaction that was due, which met the damage and took
all replicas out again, before the controller could use the closed replica's log.

**Fix.** Such a database opens with its compactions disabled. The node verifies the table files, and enables the compactions of each column family
whose files are intact. An erasure and the end of a bulk load do not compact the other families either. If the verification under a
[rebuild grant](bug-39-06-damaged-table-outlives-rebuild.md) finds no damage, all compactions resume.

Ignoring the compaction's error would not help, because RocksDB refuses all writes after it. Suspending every family would let the log's tables
fill the disk of a node that cannot be rebuilt.

**Cost.** Opening a damaged database reads its tables once more. A family with a damaged table frees no disk space until the rebuild, and an erasure waits for it.

**Tests.** `test_due_compaction_leaves_a_kept_database_in_service` in `tests/storage/test_damaged_files.py`, and
`DatabaseTest.compacts_no_damaged_table_of_a_kept_database`. The simulator has no tables.
