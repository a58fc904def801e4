# Bug 42.8: a truncated table aborted its node

**Found by** the developer of the fix for [bug 42.7](bug-42-07-closed-log-is-not-reported.md) (a model), whose test failed in this way.

**How it showed.** A node kept a database with a truncated table, and deleted the damaged replica. When it opened the database again, an assertion in
RocksDB's `MergingIterator::SkipNextDeleted` ended the process.

**Cause.** An iterator of RocksDB 7.8 fails that assertion if a file of level 0 does not open, and a newer one has range deletions. The deletion of
the replica had written those.

**Fix.** In a database that opened despite a damaged file, each iterator is preceded by a seek that ignores range deletions and reads no data. If that
fails, the iterator only reports the error.

**Cost.** One more seek for each iterator of such a database.

**Tests.** The case `truncate_file` of `test_log_of_a_damaged_replica_confirms_the_only_other_one_in_sync` in `tests/storage/test_damaged_files.py`, and
`DatabaseTest.skips_a_truncated_table_that_precedes_a_range_deletion`. The simulator has no tables.
