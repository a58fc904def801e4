# Bug 42.7: a missing table or a move hid the intact log of a damaged replica

**Found by** an independent tester of the fixes for recovery (a model).

**How it showed.** With the faults of [bug 29.2](bug-29-02-damaged-replica-reports-no-log.md), the shard waited for `--lost` if the table was missing, or if the damaged
directory was moved after SIGTERM.

**Cause.** RocksDB reports a missing table as `NNNNNN.ldb`, which the node did not recognize as a table, so the database never opened. The log of any
copy was omitted, although a copy after a shutdown is as complete as its original.

**Fix.** A damaged database opens without a missing table, provided that its manifest names every other table. Otherwise the manifest may be outdated,
and RocksDB would delete the later tables. A closed log counts if its owner has recorded its shutdown.

**Cost.** One more read-only opening. If a crash has also left an unfinished table, the database stays closed, as in [bug 4.20](bug-4-20-tolerated-failures-need-operator.md).

**Tests.** Two cases of `test_log_of_a_damaged_replica_confirms_the_only_other_one_in_sync` in `tests/storage/test_damaged_files.py`,
`DatabaseTest.skips_a_missing_table_only_if_the_manifest_names_all_others`, and `LostDisk.log_of_a_damaged_store_that_moved_after_its_shutdown_confirms_a_disk`
in the simulator, which has no tables.
