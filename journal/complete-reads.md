# Proving that a bulk read is complete

With 400,000 passages and one flipped bit at offset 100 of the second bottom-level table of `records`, `backup` saved 169,446
passages and exited 0. RocksDB 7.8's merging iterator loses the error of a level that fails on entering a file
(facebook/rocksdb#11782). That level drops out, so rows go missing, and rows that its tombstones covered can return.

| Option | Verdict |
|---|---|
| A newer RocksDB | Debian has none, and it would fix one bug instead of the kind. |
| Compare with the shard's passage count | Covers only whole-shard reads of one table, and misses a lost row that a returned one offsets. |
| One digest per shard and table | A page or a repair range cannot be checked against it. |
| One count and digest per key prefix | Chosen. A prefix of `records` or `texts` is 256 versions, so any range costs at most two partial groups more. |

`RowBatch` updates the summaries in the batch that changes the rows, and `RowCursor` is the only iterator. Summaries are read by
point lookups, which do report damage. They use RocksDB's `uint64add` merge, because the applier and the purge change one group from
two threads. A merge operator of our own would have saved one row per group, but `ldb` could not load it. They have a column family
of their own, so the previous release refuses the database before it replays a log that it cannot parse.

- A visitor sees a group's records only after the group has matched.
- The log's range reads compare with digests in memory, which were checked against the stored summary at the start.
- `ids` is never read in bulk. The receiver of a snapshot derives it from the records, and compares with the sender's summary. So a
  drain repairs a damaged `ids` table even with one replica.
- A test shows that a compaction of the damaged table fails and keeps it, and that no lookup in it answers "not found".
- The migration has no summary to trust, so it verifies every block first. Opening a shard then compares its counts with the
  logged passage count, which finds a replica that the previous release had copied incompletely.

The original case now logs `expected row_count=255, actual row_count=166`, with the iterator's status still OK.

| Damaged table | Replicas | `backup` | After a drain |
|---|---|---|---|
| `records` | 3 | 399,600 of 399,600 | 300 of 300 sampled IDs found, 20 of 20 deleted ones absent |
| `ids` | 1 | 399,600 of 399,600 | The same |
| `records` | 1 | Exits 1 | The replica stays closed on its node |

A cursor first released its own snapshot once the iterator existed, since that pins its files. But RocksDB dereferences the snapshot
on entering each table, and a node crashed 7.5 million passages into a load.
