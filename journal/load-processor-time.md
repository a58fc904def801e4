# The processor time of a load

**Problem.** At full size, a row cost a node 111 µs, five times its four unavoidable steps ([full-size-run-of-0.3.0.md](full-size-run-of-0.3.0.md)). The aim was half, and no slower than 0.2.0 on one node,
with the same formats. **Half was missed:** the node saves about a sixth of its time before, and a tenth of that of 0.3.0. What remains is flat.

**Method.** `bench corpus --documents | load --documents -` on leased cores of a 32-core Emerald Rapids virtual machine. Times are those of the node's threads until it is idle, in core-µs a row. Other
work ran on the other cores, and unchanged threads varied by up to 15% between runs. "Before" is `5d2ed56e`.

## Result

2.4 million passages went into six shards of a node on four cores. The builds alternated, in two series. At this size, training the dictionaries takes about 3 µs a row, against 0.4 in a shard of 5 million.
The first series still had the [change of the purge](#what-was-dropped). In the first run of each build and series, all of 596 searches were answered, and 100 checked answers were right.

| | Node, µs a row | Load, s | Peak memory, MiB |
|---|---|---|---|
| Before | 59.6, 57.1, 63.2 | 34.0, 36.6, 35.2 | 1,459, 1,367, 1,490 |
| After, first series | 47.8, 51.3, 48.2 | 28.1, 30.4, 28.3 | 1,823, 1,636, 1,628 |
| 0.3.0, first series | 60.9, 60.7, 53.5 | 34.4, 34.6, 30.8 | 1,682, 1,581, 1,587 |
| **After, final** | 51.1, 49.9, 49.5 | 30.2, 29.8, 29.3 | 1,665, 1,612, 1,653 |
| 0.3.0, second series | 61.9, 54.4, 51.1 | 34.8, 30.7, 29.1 | 1,559, 1,641, 1,596 |

The disk had 1,101 to 1,107 MiB, and 1,130 in two runs of the new build, whose background work also lasted 4 to 5 s longer. I did not find out why. The script of
[bug 204](bug-204-large-update-memory.md) still passes, with 2.08 times the steady memory. At 300,000 passages, all 58 counts of `measure_phrases.py --check` equaled a plain scan.

One run of 9 million passages into 12 shards, on eight cores that the loader and the gateway shared, with the word segments, the batches of symbols and the larger flushes:

| µs a row | Before | After |
|---|---|---|
| Word index | 14.6 | 9.8 |
| Pack threads, with the training of 24 dictionaries | 9.9 | 7.3 |
| Layouts | 8.0 | 5.7 |
| Applying and embedding | 21.4 | 21.0 |
| RocksDB's flushes and compactions | 7.5 | 6.9 |
| The whole node | 67.9 | 56.6 |
| Peak memory, MiB | 3,560 | 3,327 |

One run of 2.5 million passages without documents into one shard on four cores took 35.1 s, and 37.4 under 0.2.0. The three cores of the loader and the gateway were nearly saturated in both. The node took
44.0 µs a row against 36.8, of which the word index, which 0.2.0 lacks, has 7.9. Its restart took 4.5 µs a row against 7.7, and was not changed on purpose.

## What was kept

| Change | Its own gain |
|---|---|
| **Word segments:** tokens and the ranks of pairs with AVX-512, a sample that chooses the code of a long list, occurrences of four bytes, and shared buffers | `word_index_benchmark`: 11.2, 9.0 and 7.4 µs became 5.1, 4.8 and 4.6. On real contracts, 9.5 became 4.5. The size stayed at 85.4 and 73.8 bytes. |
| The first and last words by ID instead of by string | Then 4.2, 5.3 and 4.2 µs. The lookups had 0.3 µs in a node's profile. |
| **Symbols in batches:** 24 lanes without branches, buckets of a cache line, huge pages, and a symbol's code beside its bytes | `symbol_benchmark`: 7.7, 7.4 and 6.0 µs became 3.3, 3.2 and 3.3, with equal sizes. An encoder takes 8 MB instead of 5. |
| Atoms with AVX-512, and their text copied by `memcpy` | 4.7, 3.2 and 3.2 µs became 2.8, 3.0 and 2.8. |
| **Flushes of a quarter of the node's rows,** up to 2.9 million | The merge during the load is gone: 2.0 µs a row at 9 million, where half of the rows had one. |
| Twelve files in level 0 of the IDs instead of six | In a RocksDB with all sizes at an eighth, 62 million IDs were rewritten 3.7 instead of 4.8 times, and random ones 5.8 instead of 7.3. That is 0.8 to 1.0 µs. |
| UTF-8 validated 16 bytes at a time before JSON is parsed, and `memmem` for the source field | Boost's check had 0.6 µs on the gateway and 0.3 in `load`, and the search 0.3. The gateway went from 17.6, 16.7 and 17.0 to 14.8, 15.8 and 14.5. |

By a node's profiles, the word segments' parts gained this much: the ranks 0.6 µs, the two codes 1.0, tokens 0.7, the vocabulary 0.4, the sorts 0.6, and page zeroing 0.7 to 0.9. The first and the third
need AVX-512 with VBMI2, so Zen 3 lacks them.

The `std::ranges::copy` of GCC 12 loops over the bytes if its source is constant, because it passes the arguments of `__memcpyable` in the wrong order. That took half of the time to split a text into atoms,
and hid the gain of AVX-512 there. Two copies in the layout builder had the same loop.

**The cost of larger flushes** is that the first search during a load finds more rows without a layout, and a small node's peak: with the shared buffers and the encoders, it grew by about 200 MiB at 2.4 million rows. Searches at 500/s began at 5.3 of 6.2 million rows, in one run each.
Of 4,905, the new build refused 166 and the old one 251, and the others' p99 was 360 against 738 ms. The new build also had the pacer, so that shows only that the sum is no worse. A load that replaces
rows keeps the small flushes, since its layouts hold the old rows too.

## What was dropped

| Option | Result |
|---|---|
| Purge only the dirty pages that raise the peak of the last 10 s | The purge of [bug 204](bug-204-large-update-memory.md) is the one regression since 0.3.0: 1 µs on its thread, and 0.6 to 0.75 page faults a row instead of 0.3. This halved both, but raised the peak by 50 to 250 MiB. A quarter of the margin gained nothing. |
| Write a pack at once when the text blocks exceed 48 MiB | A quarter fewer bytes in the flushes of the state table, and 100 MiB less memory, but the same processor time. Where the node was not saturated, the load took 30.5 instead of 28.4 s. |
| Count the common passages of pairs for 48 first words at a time, to stay in the cache | 4.5, 5.6 and 4.2 µs against 4.2, 5.3 and 4.2. This machine's large third-level cache may hide a gain. |
| Static RocksDB, which saves `__tls_get_addr` in each comparison | About 1 µs in two runs. The package would lose Debian's updates of the library. |
| A base level of 12 MiB for the IDs | 4.2 instead of 3.7 rewrites |
| No flush before the end of a load, as in a restart | Not built. It would save the last merge's 3 µs, but a search during a load would wait for the layout of tens of millions of rows. |

## What stands in the way

No function has more than 1.7 µs. Of about 50, embedding takes 6.5, and every replica has to do it to detect drift. RocksDB takes about 12 with its memtables and log, the word index 9, the packs 6 and the layouts 5.5.
Half of the word index is now reading its input: records, decoding and copies. The three replicas compute equal packs and segments, so copying them from one would save up to 10 µs a replica. It needs a new protocol, and an erasure
that trusts a peer's dictionary.
