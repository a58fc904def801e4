# Cheaper single writes and documents

## Problem

A burst of 3,500 single writes a second saturated nodes of two cores that also ran searches at 60% of their capacity. Those leave a write 230 µs on each replica, and it took about 330.

All figures here are from Clang builds on a Xeon machine with a load average of 80 to 190, on which everything takes about twice as long. Three nodes had one core each, and 300,000 passages on four shards.
At 1,000 writes and 500 searches a second, a write and replica took about 730 µs:

| Work | µs | Depends on |
|---|---|---|
| Storing the entry; half of that is RocksDB's write | 155 | A write has about 22 rows of summaries and state, and 8 for each put |
| Embedding, attributes and the vector file | 60 | Puts |
| The loop: nine messages for each secondary, and their TLS | About 130 | Rounds |
| Two log writes and their syncs | 105 | Rounds |
| Layouts and their merges | 125 | The rate: from 2,000 rows a second on, they take about half as much |
| Footprints: parsing, attributes, a second embedding, and the tests | 65 | Puts, and searches times unstable entries |
| The primary's check, a third | 25 | Puts |

The limit, with one embedding, one extraction of attributes and eight insertions, is an estimated 100 µs on this machine.

## Changes

| Change | Why |
|---|---|
| `WriteBatcher` queues small writes while a node has two unfinished ones, and proposes them together | Every later stage already takes what is pending, but each write arrived alone. |
| A footprint decodes its vectors once, extracts attributes only for a candidate within the cutoff, and meets the hits in a hash set | The test of one search against one entry took 4 µs. The entries grow with the writes' latency, so an overload fed itself. |
| A footprint shares its vectors with the primary's check and with the application | Each replica embedded a text twice. |
| Consecutive entries share their embedding call, their write to the vector file, their attributes and their documents' rows | Each entry still has its own snapshot, because the visible position can be any. |
| A write of 48 to 512 texts is embedded on up to four threads | The gateway, the primary and the secondaries embed in sequence, which was half of a document's critical path. |
| An entry of 2,048 rows or more gets its signatures before it is visible | The slow searches beside a document of 16 MB were the first ones after its commit, which decoded 30,000 rows. |
| The second dictionary is trained at pack 32, not 8 | See below. |

## Measurements

`bench run` sent 2,000 writes and 700 searches a second for 12 s, without answer checks. The builds alternated. Every request succeeded. One run of the old build overlapped a test, and is left out: it missed 8% of the writes.

| Build | Search p99, ms | Median write, ms | The nodes' cores, of three |
|---|---|---|---|
| Before | 79, 55, 58, 45 | 776, 303, 222, 173 | 2.70, 2.84, 2.91, 2.93 |
| Without the shared vectors and the arrival gap | 37, 42, 42 | 129, 113, 100 | 2.73, 2.76, 2.76 |
| All changes | 24, 16, 19 | 52, 33, 35 | 2.70, 2.54, 2.61 |

The old build was saturated, and batched by falling behind, so the cores understate the gain. The machine also became less busy over these runs. The single changes were not separated further.

| Alternated on five cores | Before | After |
|---|---|---|
| Median write of a 52 KB document, ms | 19.7, 18.2, 21.9 | 18.6, 17.2, 19.8 |
| Slowest search beside the amendment of 16 MB, ms | 49, 34, 26, 41, 36, 68 | 16, 44, 22, 28, 21, 27 |
| The same beside its first write, ms | 67, 91, 59, 59, 77, 46 | 87, 129, 79, 71, 79, 48 |
| Load of 377,640 passages into four shards, s | 21.1, 23.7, 21.5 | 13.3, 13.9, 13.9 |
| Their restore, s | 19.0, 19.8, 19.4 | 11.8, 10.0, 9.8 |
| Background work after the restore, s | 5, 5, 4 | 9, 7, 8 |

Parallel embedding needs idle cores, which this machine lacked. The first write of 16 MB followed writes without searches. In the three pairs that recorded each search, its slowest were the run's first, which meet the
rows that a load has left without layouts and signatures. That is unchanged.

## Options that were not built

| Option | Why not |
|---|---|
| The gateway joins puts into one entry | An entry has one request ID, one ticket and one caller's walls. Several gateways would each join only their own share. |
| A fixed interval between batches | Clients that wait for their replies would each get one write in an interval. The batcher instead waits for the previous batch, and for 2 ms without an arrival. |
| Counting a write from its arrival to its reply | A write that waits for an earlier ticket would hold the batch, and so the write with that ticket, until the timeout. |
| A secondary reports its synced position only with the applied one | It saves one of nine messages, and changes what the stall rule sees. |

## Loads and restores

A restore is no slower than a load. Both had two costs that 0.2.0 lacks. Of a load of 400,000 passages into two shards, the training of dictionaries took 14%, on the path of the load, and the word index 17%. Embedding took 26%,
compressing 9%, and storing 9%. The backup benchmark has 94,000 passages a shard, just after the large training at pack 8, which each of its twelve replicas ran.

That training now happens at pack 32. A smaller shard never pays for it, and a larger one stores 24 more packs at 28 more bytes a text, which is 0.3% of a shard of 5 million (calculated). A full-size load gains nothing.
On a saturated node, the word index's threads have nice 10 against the writes' 5, and so take about a fifth of the cores. Deferring them would end a load earlier, but not the work.

## What stands in the way

- **The burst at its real size** has not been measured again. The apply threads still take 130 µs a write and replica here.
- **Updates by filter** still write every passage's record, text and vector again. [record-runs.md](record-runs.md#what-is-left) lists the changes of format that a tenth needs.
- **A restore at five times the speed of 0.2.0** would have less time than its four embeddings take.
- **Insertions into memtables** take 2 to 3 µs each here, much of it in comparisons. Debian builds RocksDB with assertions.
