# A node aborted in RocksDB while it rebuilt an empty disk

**Found by** a stress tester (a model). With 400 shards on three nodes, 4 of 17 rebuilds ended in the assertion `!FilesRangeOverlapWithCompaction` of
`CompactionPicker::RegisterCompaction`, in RocksDB 7.8.3.

**Cause.** `LevelCompactionBuilder::TryPickL0TrivialMove` picks files of level 0 that overlap no *file* of the base level. For such a move,
`SetupOtherInputsIfNeeded` skips the check against the key *ranges* of running compactions. A compaction within the last level, such as that of
`reclaim_transient_space`, covers the gaps between its input files, and each snapshot of a rebuild flushes a small file of one shard that fits such a
gap. Without the assertion, the level would get overlapping files. RocksDB 7.10 added the check (facebook/rocksdb#10988).

| Option | Verdict |
|---|---|
| A newer RocksDB | Debian 12 has none. |
| Exclusive manual compactions | They stall the other compactions during an erasure, and RocksDB also compacts the last level by itself. |
| **Set `compression_per_level`** | Chosen. The picker then skips that path. A list with the one existing compression changes no file's format. |

**Cost.** The picker also stops extending a move in the other levels to four files, so each such file takes a manifest write of its own. The ordinary path,
which has the check, still moves files without rewriting them, as `AppendCompactionTest` shows.

**Test.** `CompactionOverlapTest` blocks a compaction and flushes into its gap. It ended in the same assertion for each of four tables before the fix. Afterwards, the tester's script completed 19 of 19 rebuilds.
