# The peaks and the start of a dense node

A node with 6 cores, 24 GiB of memory and 32 GiB of disk has to load and restart 13 shards of 5 million passages. The aims were peaks of 20 GiB of
anonymous memory and 27 GiB of disk. Local figures are single runs on six cores of a busy Xeon virtual machine, which vary by a fifth.
[performance.md](../docs/performance.md#memory-disk-and-restart) has the run at full size.

## Memory

The earlier peak of 24.3 GiB fits 13 shards that each merged their own 5 million rows at the end of the load. Shared layouts run one large merge at a time.

| Option | Verdict |
|---|---|
| **Arrange and build 4 million rows at a time** | Chosen. The arranged slots took 32 bytes for each of 35 million rows. |
| **Merges beyond 7 million rows wait for the end of a load** | Chosen. A load's buffers take about 1.5 GiB. Until then, only 11 or more layouts are merged at once, so a row is merged twice. |
| A byte budget for all builds | Not built. One merge of each size class runs, so the classes are that budget: 55% of the rows, plus 5 million. |
| Replacing the sources range by range | Not built, since the peak is 17.6 GiB without it. It remains the way to one layout for a node ([shared-layouts.md](shared-layouts.md#next-steps)). |

A real node had 13.1 GiB during the load, and 17.0 in the last merges.

## Disk

The whole excess was in RocksDB's tables. My first explanation was wrong: I took it for deleted text blocks that a starved compaction had not reached,
and delayed writes by the size of the upper levels. One of three real nodes then filled its disk at 63 million passages. From 59 million on it grew by
55 MB/s instead of 13, and a restart freed 6 GiB at once.

RocksDB deletes no obsolete file whose number is above that of the oldest running job's first output (`min_pending_output` in `VersionSet::GetObsoleteFiles`).
Universal compaction merged all IDs in one job, which at a low priority takes minutes. All files that the load's logs and text blocks passed through stayed meanwhile.
I inferred this from the source and the symptoms, and did not catch that job running.

| Option | Verdict |
|---|---|
| Stop the writes until the job ends | Not built. Requests would time out. |
| Subcompactions | Not built. The job would still grow with the node. |
| More sorted runs | Not built. Each costs every insert a Bloom filter probe. |
| **Levels with files of 2 MiB for the IDs** | Chosen. [write-path.md](write-path.md) had measured 1.2 µs more a passage for levels. |
| **Delay writes by all files that await compaction or deletion** | Chosen as the bound for any other cause: from 1.5 GiB on, up to 0.5 s for each 256 KiB of log entries at 3 GiB. |

The peak fell from 474 to 401 bytes a passage at 13 million, and from 486 to 389 at 65 million.

## The load's processor time

The profile is flat: the word index has a quarter, compressing the texts and embedding an eighth each, and compactions a tenth.

| Change | Result |
|---|---|
| One counting sort for a word segment's words and pairs, in huge pages | 9.9 and 10.3 µs instead of 14.6 and 11.3, in `word_index_benchmark`. Its arrays had caused a third of the node's page faults. |
| `thp:always` for jemalloc | A fifth of the page faults, and a tenth less time in one run. Not taken, because a search thread's allocation could then compact memory. |
| `oversize_threshold:0` | 0.45 instead of 0.63 faults a passage, and no clear gain in time |
| Four lanes at a time in `select_slots`, without a branch for each | No gain in a merge, which takes 4.2 µs a row. Reverted. |

All changes together took the node from 1,118 to 1,007 core-seconds for 13 million passages, which is within the noise of single runs.

The rewritten builder crashed under clang, which exposed an older bug: a pair's ranks overran their stack array by four bytes in each full segment.

## The start

One shard of 5 million, until its first answer. Each row includes those above.

| Change | Core-seconds | Seconds |
|---|---|---|
| Before | 37 to 42 | 10.6 to 11.6 |
| SHA-256 without EVP, whose reference count all threads shared | 30 to 32 | 7.9 to 8.4 |
| No digest for a single row of a large flush, a parallel term directory, one ID lookup for 16 rows, fewer locks, and the Merkle tree from the restore's records | 29 | 7.6 and 9.5 |
| A futex instead of a condition variable for the workers | 27 | 6.6 |
| Six ranges for each claim | Not separated from a rise in the machine's load | 7.6 and 7.8 |

The restore had used three of six cores. An off-CPU profile showed why: glibc's `pthread_cond_broadcast` waits until the threads of the previous broadcast have
run, which took 2 ms for each call.

A node with 13 shards laid each out and then merged them, and the merge cost more than the layouts. They now share two flushes. At 13 million, that took the
time until the node is idle from 160 core-seconds and 37 s to 65 and 14, with the changes above. The price is that the first shard serves only with the
seventh, which costs nothing while a started node gets no searches before its last.

Stored layouts were not built. They would take 145 bytes a passage, and the disk target has room for 2.

## Next steps

1. **The start of one shard in 5 s.** The restore is now bound by its insertions, about 0.45 µs a row under one lock, plus a wake-up for each range. Fill whole
   segments outside the lock, and enter only their IDs under it. The layout takes 2.7 µs, of which the inversion has 1.9. Sorting each word's 64 tiles by themselves
   would keep its scatter in the cache.
2. **180 bytes of memory.** A restarted node has 145.3 in layouts, 21.3 in segments and 17.7 in the heap, which grows to 22.1 in a load. The heap has 5 for the packs'
   metadata runs, 2 for their offsets, and about 4 of fixed size. One checksum for four rows saves 3 at the same strength. I wrote it and dropped it, because lists
   verify every row, and would hash four times as much. It needs a verifier that remembers the last group. The size code of a short fingerprint could be kept for
   each tile, which saves 1, and the Merkle tree's leaves could be an array, which saves 0.5.
3. **The searches just after a load.** They visit every layout of the load until its last merge ends. In one profile of 2.5 million rows at 1,000 searches/s, the scans took 0.67 cores for those 15 s, and 0.37
   afterwards, while the word index's backlog still ran. So the merge's duration is the cause, and a node at 60% of its capacity is saturated meanwhile. Merging fewer than 11 layouts during the load would shorten that, at
   the load's expense. It was not built.
4. **Erasure.** One thread checks the dictionaries and scans the records of every shard, also of those without a deletion, which was 32 of 46 s at 13 million. Each
   word segment with a deleted passage is built again from its texts. Deletions in all 13 shards were not measured at size.
