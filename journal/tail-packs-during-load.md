# Tail packs during a load

## Problem

After a load into 400 small shards, searches read most texts from RocksDB while the nodes packed all of them ([pacing.md](pacing.md#what-stands-in-the-way)). That journal also left open whether `6a8cbf16` was slower than `f779541f`.

The runs below use the cluster of `bench/scaling/one_machine.sh`. `bench run --warmup 0` starts when `load` has ended, and sends its first search 1.1 to 1.5 s later. Each p99 is that of the answered searches, in ms.
The builds alternated. Each run of the tables checked 50 answers, and none was wrong. "Before" is `3469ddfe`.

## Where the time went

In the first 4 s of searches, on 22 Xeon cores: scans 5.8 cores, tail packs 3.8, layouts 3.0, `passage-read` 1.9, the word index 1.6, and RocksDB's flushes and compactions 1.1.
A node's shards share one dictionary for their tail packs, so training is not the cost. Over half of a pack's time is the encoder, and a fifth is reading the rows from RocksDB.

## Change

A tail pack keeps its compressed rows and its dictionary when it grows, if that dictionary has 1,024 samples. So a load can write it in steps and still compress each row once: at 2,048 versions, and after every 512 more.
It does so only before a shard's first full pack, and only for rows beyond the memory of the text blocks. That bounds the work which a larger load repeats to one pack for each shard.

| 6,000 searches/s, servers on 22 EPYC cores | 0.3.0 | Before | **After** |
|---|---|---|---|
| The load, s | 19.8, 17.5, 18.5 | 19.5, 17.7, 19.6 | 22.7, 21.8, 20.2 |
| Seconds 0 to 5 | 534, 352, 221 | 541, 306, 544 | 417, 345, 423 |
| The first second | 499, 866, 840 | 582, 346, 631 | 464, 389, 484 |
| The worst of the next four | 632, 354, 232 | 165, 129, 161 | 92, 102, 91 |
| Missed of those 30,000 | 16,575, 8,374, 8,880 | 11,413, 3,198, 5,881 | 1,185, 1,139, 2,663 |
| Seconds 5 to 10 | 190, 255, 186 | 142, 66, 160 | 42, 38, 28 |
| Seconds 10 to 15 | 99, 172, 154 | 49, 44, 32 | 51, 29, 29 |
| Missed of those 60,000 | 763, 0, 0 | 776, 0, 425 | 0, 0, 0 |

**The cost is 2 to 3 s of this load,** a seventh, because the packs now share the cores with it. Searches beside a load were not measured again.

## Was there a regression?

None showed. These runs had 4,600 searches/s and servers on 17 Xeon cores, while tests ran on the machine's other cores.

| | `f779541f` | Before | After | After, without `6a8cbf16` |
|---|---|---|---|---|
| The load, s | 26.6, 30.4, 29.3 | 21.7, 24.6, 22.6 | 25.9, 26.3, 25.5 | 27.7, 31.5, 30.0 |
| Seconds 0 to 5 | 263, 415, 598 | 504, 676, 499 | 426, 433, 331 | 266, 444, 214 |
| Missed of those 23,000 | 1,970, 3,234, 5,486 | 3,743, 5,704, 3,844 | 2,445, 2,351, 1,308 | 1,073, 2,317, 555 |
| Seconds 5 to 10 | 64, 112, 194 | 75, 129, 92 | 56, 60, 45 | 32, 73, 46 |

The ranges of the first two columns overlap, so we did not test each commit between them. `6a8cbf16` builds no small word segments during a load. It saves 2 to 5 s of the load, and so it stays.
It leaves that work to the first searches, which probably explains the lower medians without it.

We could not reproduce the 99 to 144 ms of `f779541f`, and the command of that series was not recorded. A warm-up of one second would hide the second that sets the p99 here.

## What stands in the way

- **The first second.** When the searches start, the word index takes up to 11 of 17 cores, and some rows still lack a layout. Scans then take twice their later time, most of the excess in filters.
- **A part of that is no background work of the load's end.** In one run whose searches began 14 s after the load, the first second had 293 ms, and the next four had 37 to 45. We did not find out why.
- **Merges** of layouts take about 3 cores in the next seconds.
- The start of a model upgrade was not worked on.

## Other options

| Option | Result |
|---|---|
| A pause in the load flushes from 2% of the node's rows, instead of 12.5% | No gain on the 17 cores. The first 5 s had 303, 454, 320 ms against 388, 286, 210, and missed 1,432, 1,779, 1,454 against 729, 1,420, 92. |
| Cheaper reads from RocksDB, without LZ4 or the second thread | Not built. The packs would still compete with the searches. |
| Uncompressed tail packs | Not built. They would take several times the disk and the page cache. |
| More memory for text blocks | Not built. This cluster would need about 400 MiB on each node. |

## Tests

`tests/unit/storage/tail_pack_test.cpp`
