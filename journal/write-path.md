# The node's write path

The target is 75,000 passages/s on four cores: 53 µs of processor time a passage, and 13.3 µs in any stage that is
serial. The disk wrote 293 MB/s, which allows 3,900 bytes a passage.

The first version loaded 54,000 passages/s on a busy machine. In µs a passage: digest check 11.9 (parallel), apply 16.1
(serial), flush 3.9, log 3.4, event loop 1.8, compaction 0.9. The total had room, and the serial apply did not. The
gateway, at 16.4 µs on its one core, was the other limit until the embedder became faster.

## Layout

Rows are keyed by version, and only a small table by ID. Three of the four inserts per passage are then sequential, a
restart or a Merkle bucket is a range scan, and a late vector from a repair cannot overwrite that of an edit. A counter
per shard also makes tombstones unnecessary: versions of an ID increase without any memory of its deletion.

The log shares the database with the applied state, so one write-ahead log orders entries, applies and trims, and a crash
leaves a prefix. Writers never sync. One thread calls `SyncWAL` for all replicas, because a synced write would block the
other writers during its fsync. Trimming deletes single keys, which the flush then drops together with their entries:
103 of about 800 bytes a passage reached a table.

## What was tried

These are single runs of 1.5 million passages on a machine that was overloaded by other work, where equal runs differed by
10%. The store stage is wall time.

| Change | Result | Kept |
|---|---|---|
| Store one batch while the previous one is indexed | 54,400 to 62,200 passages/s, and then limited by the gateway. The serial 16 µs became 11.6 and 6.1. | Yes |
| `enable_pipelined_write` | Store stage 9.2 to 11.3 µs | No |
| No adaptive yield of waiting writers | 9.2 to 10.0 µs | No |
| Apply without the write-ahead log, with `atomic_flush` | 9.2 to 8.0 µs, and 3,070 to 2,070 bytes a passage; the same rate. Every `kill -9` would replay up to 128 MiB and lose repair progress. | No |
| One `MultiGet` for a batch's IDs | `storage_benchmark` apply 15.4 to 15.2, and 14.7 to 13.2 µs: not beyond the noise. | Yes |

## Result

`bench/node/load_and_restart.py --count 2000000`, alternating on an idle machine. The later commit also has the
pruning index and the other modules' changes, so this is no single change's gain.

| | `baseline` | 0d80dac |
|---|---|---|
| Passages/s | 95,800, 88,400, 86,600 | 103,600, 98,000, 96,500 |
| Node, µs a passage | 19.2, 20.4, 20.9 | 21.0, 22.2, 21.6 |
| Restart, s | 4.9, 4.6, 5.2 | 3.6, 4.1, 4.0 |

On an idle machine the baseline already met the target; the 54,000 were largely contention. What remains is the gateway
at 8 µs a passage, the store stage at about 9 µs, and the disk, which takes 3,600 bytes a passage at 5 million.

Backups embed inside the serial index stage, since only the primary has the codes from its digest check. One shard with
three replicas loaded 34,600 passages/s on the busy machine. Embedding in parallel while the entry awaits its commit would
lift that; with several shards, their stages already run in parallel.

## A shard without a majority

Pending writes first had one limit per node. A primary that has lost its majority keeps its pending writes, so the
gateway's retries filled that limit and the node refused writes to healthy shards. The limit is now per shard, and a shard
with nothing pending is always admitted.

## Three replicas at 120,000 passages/s

Three 8-core nodes loaded 53,000 passages/s with most cores idle. Their disks sustain 150 to 330 MB/s and their network 150 MB/s.
At the target, that allows a passage about 2,000 bytes of disk writes, 1,200 bytes of network traffic and 66 µs of a node's cores.
With the mixed corpus on three shards it took 5,300 bytes of disk writes, and a primary sent 1,900.

| Step | Effect |
|---|---|
| Compressed packs alone | 3,500 to 4,000 bytes written on one shard, and 10 µs in a single pack thread |
| The gateway compresses a batch, only the log uses the write-ahead log during a load, and secondaries embed in parallel | 2,500 to 2,800 bytes. The packs lagged, so their rows were flushed and compacted. |
| Packs in parallel | 1,900 to 2,100 bytes |
| Vectors in files, larger memtables and a 32 MiB base level | 1,250 bytes, and 99,000 passages/s |
| `unordered_write`, because RocksDB inserts batches with merges one at a time | 71,000 to 89,000 passages/s on three shards, and 68,000 to 70,000 on one |
| Text blocks instead of rows, ID lookups in parallel, and pooled helper threads | 111,000 to 133,000 passages/s |

Each rate is one run, and only those in one row share their machines. Later in the last pair's session, one host stole half of a
node's time. Then the new code gave 37,000 to 74,000, and `41f7d39` 12,000 to 28,000.

Skipping the write-ahead log always was rejected again, for the reason above. Padding a compressed batch to bound its expansion was
built and removed: it loosened every limit in bytes sixfold, and a snapshot test stopped reaching its snapshot.

The final code alternated with `41f7d39` on four Zen 5 machines, 2 million passages on three shards: 164,600, 162,600 and 160,400
passages/s against 54,800, 59,100 and 60,100, each with its own model format. One shard gave 128,300, limited by its serial store
stage. Sixteen shards had given 108,000 beside the 133,000: their unfinished packs reach the 128 MiB limit of the text blocks, and
1,900 bytes are written.

## Write stalls in long loads

Those loads were too short. With 25 million passages on five shards and three 8-core AMD EPYC nodes that also ran the loaders
(`bench.fleet`), progress stopped at 7.1 million, and replicas were evicted. Nothing limited the pack backlog: on saturated cores, texts
overflowed the blocks into rows, and one node had 2.5 GB of tables against its peers' 0.85 GB. The only compaction thread saturated,
level 0 reached 36 files, and RocksDB's delayed write rate decayed to 16 KB/s.

Now `apply` waits for a pack while three are pending, or one if the blocks are out of memory, and up to six compactions run in parallel.
The same load took 194.7 s (128,400 passages/s, one run), without a stall or a snapshot. Compaction used 0.7 to 1.5 cores from 4 million on.

| One run each, on the same machines | Passages after 110 s | RocksDB stall warnings | Replicas reported as stalled |
|---|---|---|---|
| Parallel compactions alone | 11.4 million | 1,159 | Yes |
| Pack backpressure alone | 15.4 million | 460 | No |
| Both | 14.5 million | 0 | No |

A node's anonymous memory was 5,295 MiB at the end of the load, and 6,887 MiB after the background work that followed. That is 4% more than
256 bytes a passage plus 512 MiB. The growth coincided with work on the repair threads, probably the layout builds; it was not profiled.

## Format 3: a load without a dominant cost

The dense slice took 97 core-µs per row and replica on the average node, and 117 on the slowest. Of the 97, the node had 76, the loading gateway 9, and the
generator, `load` and the network 12. A profile of `6ae5135` with three replicas, six shards and the metadata of 400 shards divided the node's time so:

| Part | Share |
|---|---|
| RocksDB: memtables, lookups, flushes, compactions | 20% |
| Compressing texts for the packs | 16% |
| Embedding, which every replica and the gateway do once | 15% |
| Extracting attributes from metadata, and their tables | 11% and 6% |
| Layouts | 8% at 1.5 million rows, 15% at 5 million |

So no single change could halve it. These are single runs on busy machines, where counts are reliable and times give only the direction.

| Change | Effect | Kept |
|---|---|---|
| Encode field names only when they change, and ASCII paths without library calls | Extraction 4.5 to 2.2 µs a row, and 8.5 to 4.0 under contention; parsing a line 2.1 to 1.6 | Yes |
| Cut compaction output between shards, and move dense files down | Records rewritten 2.0 instead of 3.3 times at 24 million rows; 2.1 instead of 3.5 µs | Yes |
| The same with zstd from the base level on, so that a move reaches the last level | 1.0 times without snapshots. But RocksDB 7.8 rewrites last-level files when a snapshot is released, which gave 1.9 times and 2.5 µs. | No |
| Short compactions at the normal priority | At a nice value of 10, a saturated node rewrote records 3.9 times, and now 2.1 to 2.3 | Yes |
| Universal compaction for IDs | 3.5 instead of 5.3 rewrites at 20 million rows; 2.3 instead of 3.5 µs | Yes |
| Remember that a dictionary's sources are live until the next purge | Removes 170 record lookups a pack; point lookups were 1.6% of the node | Yes |
| Compress a lagging pack on four threads with shared tables | One shard: 70,000 to 80,600 passages/s, with other changes between the two | Yes |
| Two pending packs instead of three | 11% fewer bytes written and the same processor time, but one shard fell to 63,100 and 64,900 passages/s, where `5c69bda` gave 96,400 and 92,100 | No |
| 256 MiB of memtables | 15% fewer bytes written, no time beyond the noise, and 500 MB more at the peak | No |
| An own match finder at word starts, through `ZSTD_compressSequences` | 321 to 355 bytes a row instead of 308, and no faster at equal features: both wait on mispredicted branches and dependent loads | No |
| LZ4 or negative zstd levels for a batch | 2.5 instead of 3.2 µs on the gateway, for 27 to 51% more bytes in the network and the log | No |
| Static RocksDB; Debian builds both libraries with assertions | About a tenth of RocksDB's time | No |
| Two jemalloc arenas and a smaller thread cache | No change in memory | No |
| Send the vectors to the secondaries | Would save two of four embeddings. But a secondary's own embedding is what catches a gateway and a primary that drifted alike. | Not built |
| Copy finished packs from a faster replica | Would save the slowest node about an eighth, but erasure would have to trust a peer's dictionary. | Not built |

Three nodes, the gateway and the generator on one eight-core machine loaded 2.5 million passages into six shards, layouts included. The machines' speed changed
by a quarter between sessions, so only neighbors compare. The later binary also has the faster embedder and layouts.

| Core-µs per row and replica | `6ae5135` | After these changes |
|---|---|---|
| First machine | 96 | 86 |
| Second machine, with two pending packs | 85 | 71, 69 |

**One shard is still slower than `5c69bda`.** With `bench/single_shard.sh` and 5 million passages, two alternating pairs gave 80,600 and 82,000 passages/s
against 92,600 and 103,500. The node takes 43 µs a passage against 34 to 37, and its four cores are 88% busy. The script reports 290 to 297 bytes of memory
a passage, but it measures 2 s after the load, before the deferred merges and the allocator's release. After 25 s more, the node had 243 to 244.
