# What the fixes of 0.4.0 cost

`bench/compare_releases.sh` ran 0.3.0 (`069f0b13`) alternately with two builds of 0.4.0, on virtual machines with 32 AMD EPYC cores (Zen 3) that ran nothing else. `82406c3f` ran the suites `documents`,
`phrases` and `node`. `a6b406fe` ran `documents`, `shard` and `requests` on a busier host. Each cell lists every run, and no checked answer was wrong.
[performance.md](../docs/performance.md) has the setups, and the tables that this page does not repeat.

## Result

Search capacity, a large node's processor time, phrases, memory, disk, restarts and full backups are equal within the runs' spread, except for the rows below.

| Worse | Build | 0.4.0 | 0.3.0 | Repeated |
|---|---|---|---|---|
| Load of 2,000 long files, passages/s | `82406c3f` | 57,415, 54,678, 57,049 | 63,130, 63,030, 59,936 | Yes. The median is 9% lower here, 13% with `a6b406fe`, and 5% alone. |
| Amendment of a long document, alone | `a6b406fe` | Median 12.8 ms | 11.5 ms | Slower in all six pairs, with overlapping ranges |
| Incremental backup, s | `a6b406fe` | 0.47, 0.44, 0.46 | 0.31, 0.32, 0.30 | Less clear with `82406c3f` |
| Restore, s | `a6b406fe` | 5.6, 5.2, 5.1 | 5.0, 5.0, 4.6 | Equal with `82406c3f` |
| New long document on 4 shards, ms | `82406c3f` | 13.1, 13.8, 13.8 | 10.5, 11.8, 10.2 | Equal with `a6b406fe`, and faster on 400 shards |
| Slowest search beside the amendment of 16 MB, ms | `82406c3f` | 22, 24, 17 | 13, 17, 17 | 34, 18, 26 against 15, 22, 20 with `a6b406fe` |
| Node's processor time per search on one shard, µs | `a6b406fe` | 587, 577, 592 | 539, 519, 552 | Yes. The median is [8% higher alone](#searches-alone). With `82406c3f`, the ranges overlapped. |
| p99 at 3,000 searches/s on one shard, ms | `82406c3f` | 9.1, 11.3, 11.1 | 9.2, 8.6, 8.5 | Equal with `a6b406fe` |
| Change of a wall on 4 shards, ms | `a6b406fe` | 20, 25, 28, 25, 22, 22 | 18, 19, 18, 17, 17, 18 | Not run again. The releases had different cores. |
| Change of a wall on 400 shards beside writes, ms | `a6b406fe` | 67, 73, 69 | 62, 63, 66 | Equal beside searches |
| Batch searches' share with a timeout of 1 s | `a6b406fe` | 56%, 79%, 104% | 117%, 94%, 93% | Not run again. The ranges overlap, and the 56% is of the highest measured capacity. |

With `a6b406fe`, the medians of writes on 400 shards, of short writes and of reads of five passages were also 0.4 to 2.4 ms higher. With `82406c3f`, most of them were not.

A delete of one document takes 8 to 12 ms instead of 17 to 19. An update of 500 documents takes 13% to 21% less time, and a node is idle sooner after a load of 5 million passages.

### Why files load more slowly

`perf record` sampled three loads of 600 such files for each release, on one core of a busy machine, with a build shortly before `82406c3f`. The client had 16% more samples (2,764 against 2,373).
They are spread over the fixes of the plain text reader and the splitter: `find_text_margins`, `find_page_labels`, `TokenCheck::is_safe_cut` and the tokenizer that it calls. The nodes and gateways had 7% more
(20,711 against 19,434), and no function gained more than 1.2% of the total. The same files also give 2% more passages (68,993 against 67,678), so a load's time grows by 2% more than its rate in passages shows.
The causes of the other differences are unknown.

## The last build

`ff61365b` ran the suites `documents` and `phrases` alternately with 0.3.0, on the same kind of machine. Only two small fixes followed, of an error path and of a page's script. None of 360 checked answers was wrong.

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Node's processor time per mixed search, µs | 535, 540, 585 | 520, 470, 505 |
| The gateway's, µs | 375, 375, 391 | 383, 346, 382 |
| p99 at 3,000 searches/s, ms | 9.0, 9.9, 10.5 | 10.0, 7.3, 13.8 |
| Capacity, searches/s | 5,000, 5,533, 5,395 | 7,129, 5,970, 5,395 |
| New long document on 4 shards, ms | 14.1, 11.4, 13.3 | 11.9, 13.2, 12.3 |
| Its amendment, ms | 17.2, 15.5, 15.7 | 15.3, 14.9, 15.3 |
| New long document on 400 shards, ms | 11.3, 12.9, 11.5 | 13.5, 12.3, 13.1 |
| Delete of one document, ms | 12.4, 9.5, 7.1 | 19.5, 22.5, 18.8 |
| Load of 2,000 long files, passages/s | 54,200, 55,382, 62,339 | 58,755, 65,349, 61,010 |
| Load of 3,000 short files on 400 shards, s | 1.8, 1.6, 1.5 | 1.7, 1.6, 1.5 |
| Load of 5 million passages, and then until the node is idle, s | 61 + 23, 62 + 23 | 58 + 36, 59 + 34 |
| Incremental backup, s | 0.45, 0.39, 0.40 | 0.40, 0.32, 0.29 |

The medians again show a search that takes the node 7% longer, and a load of files that is 9% slower. The median capacity is 10% lower, with ranges that touch.

## Searches alone

`f0a5787c` and 0.3.0 each had two clusters with one shard of 5 million passages. `bench/node/compare_builds.sh time 3000` measured one at a time, on the same cores, in four rounds of 5 s.
A semicolon separates the two clusters. None of 480 checked answers was wrong.

| At 3,000 mixed searches a second | 0.4.0 | 0.3.0 |
|---|---|---|
| Node's processor time per search, µs | 573, 538, 563, 536; 580, 562, 590, 585 | 527, 549, 530, 516; 527, 524, 531, 521 |
| The gateway's, µs | 424, 394, 400, 376; 398, 389, 378, 384 | 391, 381, 388, 380; 405, 382, 390, 353 |
| p99 at the client, ms | 39, 25, 27, 17; 23, 18, 25, 30 | 23, 58, 33, 16; 41, 16, 17, 11 |

The node's median is 568 µs against 527. No commit from `82406c3f` to `a6b406fe` changes `src/index` or `src/search`, and the difference was neither bisected nor profiled.

## Writes and loads alone

`a6b406fe` and 0.3.0 alternated six times with `bench/document_costs.py --measure writes` on eight cores, beside `--measure loads` on eight others.

| On 4 shards | 0.4.0 | 0.3.0 |
|---|---|---|
| New long document, ms | 12.9, 12.4, 9.9, 10.6, 10.7, 12.4 | 12.2, 12.4, 9.4, 10.4, 11.4, 10.4 |
| Amendment, ms | 13.9, 13.0, 12.3, 12.6, 11.4, 13.8 | 12.7, 11.7, 11.4, 12.3, 10.8, 10.8 |
| New short document, ms | 5.4, 4.8, 4.6, 4.4, 4.3, 5.0 | 4.6, 4.1, 5.2, 4.6, 4.3, 4.7 |
| One passage, ms | 3.9, 3.3, 3.3, 3.2, 3.2, 3.7 | 3.3, 3.0, 3.9, 3.5, 3.0, 3.5 |
| Load of files, 1,000 passages/s | 59.4, 72.7, 69.0, 71.0, 75.6, 67.9 | 60.9, 74.4, 73.5, 75.3, 68.0, 74.8 |
| Load of passages, 1,000 a second | 61.5, 72.1, 71.4, 68.7, 72.5, 70.5 | 59.8, 74.2, 78.6, 72.8, 81.6, 75.5 |

## Bulk loads

The nodes of both releases loaded at once and shared all 32 cores. A cell has the seconds of the load, and then those until the node was idle.

| Nodes and passages of each | Build | 0.4.0 | 0.3.0 |
|---|---|---|---|
| Two with 30 million | `82406c3f` | 191 + 23 | 200 + 19 |
| Four with 5 million | `82406c3f` | 66 + 28, 66 + 27 | 64 + 36, 65 + 37 |
| Six with 5 million | `a6b406fe` | 100 + 34, 101 + 32, 101 + 34 | 101 + 42, 100 + 44, 101 + 43 |
| Two with 5 million | `a6b406fe` | 51 + 15 | 43 + 29 |

## Documents and backups with `82406c3f`

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Amendment on 4 shards, ms | 14.7, 14.5, 14.6 | 14.9, 13.5, 14.3 |
| New short document, ms | 6.0, 5.0, 4.9 | 5.6, 4.4, 6.7 |
| One passage, ms | 3.7, 3.5, 3.8 | 4.4, 3.5, 4.6 |
| New long document on 400 shards, ms | 11.4, 11.5, 10.7 | 12.2, 13.1, 13.3 |
| Amendment on 400 shards, ms | 11.0, 12.2, 10.4 | 11.6, 12.0, 14.5 |
| New short document on 400 shards, ms | 4.7, 5.6, 4.8 | 5.0, 5.0, 6.7 |
| One passage on 400 shards, ms | 3.4, 3.8, 4.0 | 3.1, 3.4, 4.4 |
| Load of 3,000 short files on 400 shards, s | 1.5, 1.5, 1.5 | 1.5, 1.6, 1.5 |
| Load without documents, passages/s | 60,117, 65,989, 68,289 | 67,121, 61,029, 62,661 |
| Update of 500 documents, ms | 1,111, 988, 1,023 | 1,070, 1,309, 1,303 |
| Delete of 500 documents, ms | 299, 310, 284 | 289, 374, 366 |
| Delete of one document, ms | 9.2, 8.4, 9.3 | 18.3, 17.5, 16.9 |
| Five passages of a 16 MB document, ms | 1.4, 1.7, 1.8 | 1.5, 1.3, 1.9 |
| Full backup, s | 0.90, 0.86, 0.85 | 1.05, 0.96, 0.90 |
| Incremental backup, s | 0.37, 0.39, 0.36 | 0.40, 0.31, 0.28 |
| Restore, s | 4.7, 4.9, 4.3 | 4.0, 4.4, 4.9 |

## Phrases with `82406c3f`

The releases ran side by side, and exchanged their cores after each run.

| Median, ms | 0.4.0 | 0.3.0 |
|---|---|---|
| Search without a condition | 1.2, 1.3, 1.2 | 1.3, 1.3, 1.3 |
| Search with `change of control` | 19.4, 21.1, 17.9 | 18.8, 19.9, 19.2 |
| Search with `indemnif! /5 negligence` | 40.0, 41.5, 38.6 | 37.8, 39.3, 38.2 |
| Count of 50 phrases of two words | 15.9, 18.1, 16.9 | 15.8, 16.6, 18.9 |
| Count of `of the company` | 2,254, 2,408, 2,167 | 2,232, 2,372, 2,045 |
| Count of the contracts that lack `force majeure` | 160, 160, 157 | 173, 141, 158 |

## The first fixes

`069f0b13` and `d1597b60` ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each cell lists every run.

```sh
bench/security/measure_overhead.sh DIRECTORY 400000 3000 passages-cuad.jsonl.gz  # With one seed, for 10 s
bench/document_costs.py build/driftless DIRECTORY/model passages-cuad.jsonl.gz --measure writes --measure small-files --measure changes
```

| | 0.3.0 | With the fixes |
|---|---|---|
| Processor time of a search, µs | 751, 722, 751 | 808, 743, 680 |
| The same with TLS and a key | 884, 910, 844 | 903, 902, 846 |
| p99 at 3,000 searches/s, ms | 6.0, 5.2, 5.4 | 12.1, 5.8, 4.7 |
| The same with TLS and a key | 29, none (2.8% missed), 16 | 78, 71, 24 |
| Searches of 29,831 that were not full, without TLS | 0, 0, 0 | 6, 6, 6 ([bug 106](bug-106-ambiguous-bounds.md)) |
| Load of 400,000 passages with TLS, s | 5.3, 4.6, 5.1 | 5.8, 6.0, 5.1 |
| Put, ms | 3.9, 4.0, 3.5 | 4.5, 3.8, 3.4 |
| Document write, ms | 11.7, 11.4, 10.4 | 11.9, 12.3, 11.4 |
| Load of 3,000 files, s | 0.56, 0.55, 0.52 | 0.65, 0.58, 0.61 |
| Update of about 38,000 passages, ms | 661, 625, 601 | 550, 621, 606 |
| Delete of as many, ms | 294, 289, 284 | 256, 287, 357 |

The load with TLS may be slower. The fix of bug 908 changed every TLS read, but [timed by itself](bug-908-tls-close-notify.md#cost), with two gateway threads instead of one, it leaves the tail as it was.
