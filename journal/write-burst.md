# Searches during a burst of single writes

## Problem

In the `write_burst` of `bench/events`, searches had a p99 of 456 ms, and 10% were missed (bug 803). [events.md](events.md#next-steps) did not know the limit.

Unless a table says otherwise, all runs here had that cluster: 2 million passages on four shards, three nodes of two cores, five cores for two gateways and the client,
and 3,500 writes/s. The cores were exclusive, on an Emerald Rapids virtual machine whose other cores were busy. Its speed varied by about a fifth between runs. Each run started
from a copy of the loaded cluster, and the client did not hedge. The capacity without a burst was 11,596 searches/s, so 60% is 6,950. The earlier table had found 5,005.

## Where the time went

Without the burst, 6,950 searches/s have a p99 of 10 ms, and take 3.4 of the nodes' six cores. In the burst, the nodes were the limit, and the gateways' cores were a fifth idle.

| Work of the three nodes | Cores |
|---|---|
| Scans and their replies, in larger batches | 2.5 |
| Testing unstable writes against replies | 0.5 |
| Applying: RocksDB's insertions 29%, its lookups 25%, the index and attributes 18% | 1.2 |
| The log, the primary's check, and the writes' part of the loop | 0.7 |
| Text packs, and purges | 0.35 |
| Layouts and the scrub | 0.3 |
| Memtable flushes, compactions and the word index | 0.3, in peaks of up to 1.5 |

The first two rows and the loop's part are estimated from one profile. All replicas log the same writes, so they flush, pack and index at the same moment, and a gateway cannot avoid them.

**The worst delays had another cause.** Every attempt to lower the writes' priority made the tail worse, with p99s of 500 to 800 ms. A log of the abandoned fences showed only shard 0, with a stable position above
the replica's indexed one. So some read had written back an entry that the replica had not indexed, and its scans had to wait for the apply thread. The reads were three refreshes of the schema a second,
after searches with a refused filter. Any get does the same. After 20 ms the node excluded the shard, the gateways' retries emptied their budget, and 4% of the searches waited for their deadline.

## Changes

These are single runs of 10 to 50 s at 6,950 searches/s, each beside a run without the change. They were not repeated three times, so only the large differences are reliable.

| Change | p99 of each 5 s without it, ms | With it | Refused for overload |
|---|---|---|---|
| A request fences from 512 pairs of a query and a candidate on, instead of 256 candidates | 89, 167 | 41, 155; 60, 107 | 9.5% to 1.6% and 0 |
| A get waits 100 ms before its write-back, instead of 5 | 61, 264, 620 | 41, 54, 83 | 4.9% to 0 |
| The same, beside the next change | 591, 648, 621 | 33, 67, 31 | 32% to 0 |
| Apply threads yield to saturated scan threads | 50, 101, 77 | 32, 53, 38 | 0.7% to 0 |
| Packs of small writes and memtable flushes are paced | 47, 161, 161; with only the flushes, 34, 120, 88 | 32, 53, 38 | 4.3% and 2.6% to 0 |
| No tail pack during a burst, and no dictionary training beside waiting searches | The pack threads took 0.32 to 0.36 cores | 0.19 to 0.21 | Not separated |

The first three rows compare runs of different minutes. The costs:

- A write takes longer while the scan threads are busy: at the median 85 instead of 73 ms in those runs, and 180 to 260 ms on saturated nodes.
- A get takes until the slowest in-sync member has indexed what it shows, or 100 ms. When a member dies, no further entry commits, so only the first gets wait that long.
- A shard whose 32nd pack is written during such a burst keeps its first dictionary for 32 more packs, at about 28 more bytes a text.

## Result

`ac5426df` alternated with 0.3.0 on the same data, at cluster version 1, with one client whose filters no node refuses. That commit also has the pacer of background work and faster filters.
Every write was accepted in all twelve runs, and none of 1,200 checked answers was wrong.

| Searches/s, duration | Build | p99 of each 5 s, ms | Missed, % | Writes' p50, ms | Writes' p99, ms |
|---|---|---|---|---|---|
| 5,005, 30 s | 0.3.0 | 54, 131, 69, 99, 122, 44 | 0.81 | 68 | 212 |
| | `ac5426df` | 23, 22, 32, 23, 27, 28 | 0.00 | 70 | 149 |
| | 0.3.0 | 20, 23, 88, 43, 159, 112 | 1.68 | 55 | 586 |
| | `ac5426df` | 20, 19, 21, 21, **67**, 27 | 0.00 | 66 | 306 |
| | 0.3.0 | 74, 76, 55, 42, 75, 86 | 0.13 | 58 | 187 |
| | `ac5426df` | **177**, 23, 24, 23, 24, 24 | 0.00 | 65 | 246 |
| 6,950, 15 s | 0.3.0 | 84, 91, 99 | 2.17 | 106 | 475 |
| | `ac5426df` | 33, 37, **82** | 0.02 | 108 | 356 |
| | 0.3.0 | 126, 139, 140 | 7.29 | 81 | 288 |
| | `ac5426df` | 37, 28, 29 | 0.00 | 80 | 240 |
| | 0.3.0 | 138, 79, 129 | 7.03 | 83 | 179 |
| | `ac5426df` | 36, 31, 47 | 0.00 | 99 | 377 |

So 24 of 27 windows meet the target, against 5 of 27. The other three were not explained.

`bench/events` itself, whose client hedges, then ran that commit once with `--duration 60 --rate 5005`. It met the target: the worst p99 was 37 ms, no search was missed, and all 210,704 writes were accepted.

**Without `--rate`, it missed the target.** It found a capacity of 12,512, and so sent 7,507 searches/s. The first four windows had 48 to 76 ms, and the later ones 214 to 618. Every write was accepted, but 16.5% of the searches were missed.

## One shard

One shard of 30,000 passages had its nodes behind proxies with round trips of 3 to 7 ms, on six cores, beside 300 searches/s. Each run took 4 s.

| Window, alternated | Writes/s | Left unsent, % | Writes' p50, ms | Writes' p99, ms |
|---|---|---|---|---|
| 128 | 3,500 | 0, 15, 0 | 64, 799, 67 | 86, 1,754, 92 |
| 512 | 3,500 | 0, 0, 0 | 67, 68, 63 | 251, 94, 84 |
| 128 | 6,000 | 32, 37, 36 | 1,039, 1,123, 1,116 | 1,203, 1,263, 1,181 |
| 512 | 6,000 | 0, 0, 0 | 95, 311, 149 | 211, 657, 324 |

So the window of 128 entries limited a shard to about 3,500 writes/s, and slower hosts lower that. A contract of the benchmark has only 50 passages, so the window hardly explains the writes' p99 of 1,976 ms at full size.
That run recorded no stage of a write.
A put takes five sequential round trips behind the gateway: the ticket, the request, the log, the apply and the visibility. They are latency, and limit no rate.

## What failed

| Option | Result |
|---|---|
| Apply threads at nice 12 | 49, 73, 51 ms, against 41, 54, 83 at nice 5 and 33, 67, 31 with the yield. Writes took 112 ms. Nice 19 and `SCHED_IDLE` were tried only before the fix of the write-back. |
| Batches of 60 to 80 ms while searches wait, instead of 20 | They saved up to 0.3 cores, but p50 was 21 against 16 ms, and 37 against 24. The work then comes in peaks on all nodes at once. |
| Packs and flushes at the pacer's priority of bulk writes | No difference beyond the noise |
| Keeping the vectors of unstable entries | Already done in [write-batching.md](write-batching.md). Embedding was a tenth of the conflict tests. |
| Joining puts, or tickets, in the gateway | Not built. The gateways were not the limit, and a gateway of a wide cluster has too few writes for one shard. |
| Sorted batches, fewer lookups for summaries, attributes shared between entries | Not built. The profile gives each about 1% of a node. |

## What stands in the way

At 6,950 searches/s, a sustained burst needs all six cores: the nodes were 3 to 13% idle in runs of 45 to 50 s, and missed 2.6 to 13% of the searches. One of those runs also left 0.8% of the writes unsent, with slow log syncs.
The writes take about 2.7 cores, which is 45% of the nodes, and the rate of searches is 60% of a capacity that leaves them out. No order of the work fits that.

## Next steps

1. A write costs each replica 110 µs in the apply thread. A put has seven memtable insertions of 3.5 µs each. Fewer rows need a new format, such as one row for a request instead of two.
2. A search whose shard was excluded as delayed waits for its deadline once the retry budget is empty. That turns an overload of 100 ms into latencies of 700 ms.
3. A repeated scan does not cancel its first attempt.
4. Replicas could offset their flushes and packs, so that a gateway can avoid the busy one.
