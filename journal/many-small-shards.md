# 400 small shards on one machine

## Problem

400 shards × 3 with 2 million passages on 12 node processes answered 4,053 of 6,000 mixed searches/s, with a p99 of 180 ms. The target is 30 ms.

## Roofline

With most of the 32 virtual Zen 5 cores busy, the exhaustive kernel takes 9 ns a row for each panel of 16 queries, and at least 16 ns to
read the row. One thread alone takes 6 and 7. So the earlier roofline of 4.5 cores assumed an idle machine: full panels need 6.7 cores.
Two gateways send 250 batches a second, each with about 20 scanning queries. The kernel takes 7.5 cores, the rest of the scan 5.8,
the nodes' event loops 2.4 and the gateways 2.2.

## Changes

Format 2, 6,000 searches/s, runs of 2 to 5 s on a restarted cluster. They were not alternated with the old code, and the host's speed changed by up to
1.8 times between them. Each row includes those above it.

| Change | Answered/s | p50, ms | p99, ms |
|---|---|---|---|
| Before | 4,053 | 64 | 180 |
| [New attribute tables](attribute-tables.md#without-runs), flushed and merged for filters | All | 41 | 77 |
| The same with earlier admission control, later runs | 4,306 to 5,953 | 46 to 50 | 77 to 121 |
| A fetch of 18 texts instead of about 35 in the replies | All | 26 to 33 | 46 to 65 |
| Texts from temporary packs instead of RocksDB, and overlapping lookups | All | 20 to 25 | 33 to 43 |
| `spread`, while messages took 1.3 ms | All | 16 | 27 |
| `spread`, while they took 6 to 7 ms | Some refused | 53 to 56 | 106 to 124 |

So the gateway now spreads small shards only while its mean round trip is below 1.5 ms, and stops at 2.25 ms. Those limits rest on these few
runs, and the switch itself has run only in a unit test. No run directly followed a load.

Longer chunks in the exhaustive scan, a lower limit for listing rows, and a drift check without locks were not timed by themselves. Each had about 1%
of the profile. Prefetching into the first-level cache took the kernel from 20.6 to 19 ns a row.

## What failed

| Attempt | Result |
|---|---|
| Layouts for shards of 5,000 rows, with clusters of 300 to 4,000 | Nearly all pairs reach stage 0, and a third to a half stage 2. The engine fell back to the exhaustive scan. |
| A first pass over 64 of the 128 components | Not built. 2.7% of the pairs survive with format 2, but 15% with format 1. The estimated gain is 15 to 30% of the kernel. |
| Panels of 8 queries | 18.7 against 19.3 ns a row for 24 queries: memory is the limit. |
| Huge pages for the codes | 18.7 to 19.3 against 20.6 ns, for 2 MiB a shard |
| Scan threads at nice 10 | p99 91 against 65 ms |
| Ticks of 4.5 and 6 ms | p99 103 against 87 to 110, and 54 against 34 ms |
| Both gateways' batches in phase, to share a pass | p99 115 and 133 against 106 and 124 ms, on a saturated host |
| Texts in the replies once the packs exist | p99 32 against 34 ms, but 91 against 27 with `spread` |

A layout across a node's shards was not built. Requests name different sets of shards, and a repair clears one shard's codes.

## The final code

`0a5171d` at 6,000 searches/s. Four steps of 10 s directly after a load answered 3,333, 4,086, 4,503 and 5,155 a second, with p99s of 79 to 101 ms.
At 12,000/s it answered 5,632, with 113 ms. None of 1,000 checked answers was wrong. After another load, steps of 5 s alternated between `fewest-nodes`
and the default choice: p99 was 93 (3% refused), 80, 62 and 67 ms. So the automatic spreading neither explains the misses nor showed a gain.
Both runs improved with time since the load. They are worse than the 33 to 43 ms of `dade083`, and the two commits were not alternated, so the host's
speed cannot be told apart from a regression.

## The shorter search path

`5c69bda` against `1c4f311`, each with its default model format. The cluster had 22 of a machine's 32 cores, and the load generator the others. Three
runs of each alternated, with steps of 6 s in this order. The host was contended: in a run of 140 s, the virtual processors waited 210 to 530 s in sum.
`5c69bda` answered far fewer searches than in the runs above, so compare only the two columns. They give the median of the answered searches a second
(and the range), and the median p99 in ms.

| Step | Offered/s | `5c69bda` | `1c4f311` |
|---|---|---|---|
| From 5 s after the load | 3,000 | 1,102 (981 to 1,314), 236 | **36 (23 to 39), 885** |
| Mixed traffic | 1,500 | 1,189 (1,113 to 1,240), 183 | 1,426 (1,285 to 1,462), 158 |
| Mixed traffic | 6,000 | 1,141 (1,124 to 1,226), 214 | 1,806 (1,505 to 1,897), 203 |
| Mixed traffic | 12,000 | 1,146 (1,144 to 1,159), 226 | 1,819 (1,553 to 2,082), 167 |
| Drift injected into six replicas | 3,000 | 1,303 (729 to 1,387), 216 | 2,207 (2,111 to 2,443), 143 |
| k = 10, no filter | 3,000 | 1,387 (720 to 1,430), 159 | 2,943 (2,860 to 2,995), 135 |
| The same, beside 16 expensive searches | 3,000 | 976 (608 to 1,082), 212 | 2,273 (2,045 to 2,392), 158 |

The other searches were refused. No answer was partial, and none of the 300 checked for each commit was wrong. The first row is a regression, whose cause
was not found. It occurs although a load's rows are now flushed at the first search (`ff442d3`).

## Format 3

[unflushed-rows.md](unflushed-rows.md) explains the regression. The rest is the fixed cost of each shard. The times are those of
`search_benchmark --count 500000 --shards 100 --label-stride 4 --threads 1`, which has the shards of one node, on a busy machine.

| Change | k = 10, no filter, µs | Mixed, µs | Kept |
|---|---|---|---|
| Before | 658 to 855 | 809 to 970 | |
| Stage 1 by tiles. A layout of 5,000 rows has about one tile in each of 250 cells, and three loops over those cells were 57% of the search. | 319 to 378 | 594 to 722, with the new filter index | Yes |
| And huge pages for layouts from 4,000 rows, in three simultaneous pairs | 345, 279, 292 against 319, 335, 378 | 675, 623, 626 against 722, 667, 717 | No: up to 2 MiB more for each shard |

These changes were judged by their shares in a profile of 100 shards × 3 on three nodes, and were not timed:

- Signatures without a lock and with their cache misses overlapping across shards: the unflushed rows fell from about 13% of the scan to 5%.
- The scrub verified a checksum of every replica five times a second. With one replica per step, its threads fell from 6.3% to 3.4% of the cluster.
- A small shard's texts were read from RocksDB for up to 10 s after a load, at three times the cost. They are now packed a second after the last write.
- A layout of up to 16,384 rows is merged with any newer one, so a small shard has a single layout.

The whole cluster was not run again. A quarter of it was: 100 shards × 3 with 500,000 passages, on three nodes of two scan threads, so a search
needs one node instead of four. The table gives the refused share and the p99 in ms of the answered, in steps of 5 s that begin 5 s after the load.
The runs alternated on a shared machine with a load average of 20 to 28, so they show only the direction. The newer commit also has other changes
to the search path and the filters. None of 800 checked answers was wrong.

| Searches/s | `6ae5135` | With these changes |
|---|---|---|
| 3,000 | 22%, 146; 28%, 73 | None, 15; none, 14 |
| 6,000 | 39%, 221; 43%, 110 | 4%, 113; none, 53 |

An earlier profile gave about 1.1 core-ms for each node that a search needs. Four nodes at 6,000 searches/s then take more than 22 cores.
