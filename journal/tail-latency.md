# The tail latency of a fan-out

## Problem

At 6,000 searches/s, p99 was 229 to 455 ms on 400 one-core machines, with 2.4% refused and healthy shards excluded. It was
175 ms on 4 shards of 5 million passages, and 52 to 57 ms on one Zen 5 machine. The objective is 50 ms.

The machines are those of [aggregation-tier.md](aggregation-tier.md). The profile used stage histograms with 15% wide
buckets, summed over all processes, each machine's processor time per thread, and its TCP segment counts. Nodes now report
their own time in each reply, which separates the network from the scan.

## What the profile showed

1. **Hedges kept groups overloaded.** The typical node was 44% idle, yet all three nodes of some group would sit at 300 to
   600 ms. The hedge budget is 10% of all requests, so one slow group could have every request hedged, and past a quarter
   of the timeout the budget did not apply. A short burst became a lasting overload.
2. **A stalled gateway finds every aggregator silent.** By the code, it then scanned all slices itself, in batches of a few
   queries. A batch of one costs a node 4 ms, and one of 48 costs 10 ms.
3. **Gateways are limited by packets.** A bare fan-out from one machine keeps p99 at 10 ms up to 7,800 requests/s, and
   reaches 26 ms at 15,600. Fetches alone were about 50,000 requests/s.
4. **Fences were most of a node's messages**, and took 4 ms before the scan could start.

## Each change by itself

39 one-core nodes with 100,000 passages a shard, 2 aggregators and 3 other gateways, 6,000 searches/s with k = 2, ticks of 3
and 7 ms. Each variant removes one change. Three alternating runs of 7 s, in ms:

| Variant | p50 | p99 | Verdict |
|---|---|---|---|
| All changes | 36, 40, 42 | 78, 77, 82 | |
| Hedge to any replica | 50, 45, 68 | 187, 164, 383 | The largest gain. The third run had partial answers and refusals. |
| Fence before the scan, with both peers | 49, 47, 49 | 104, 91, 142 | A gain of 9 ms at the median |
| Scan beside a fence with both peers | 40, 44, 43 | 85, 82, 83 | One peer saves 15% of a node's packets. Its latency gain is within the noise. |
| Never split a slow group | 35, 40, 38 | 56, 77, 73 | No gain from splitting here |
| No flush at multiples of 16 queries | 40, 42, 37 | 64, 65, 60 | The flush loses here. It also shortens the batches from 42 queries to 32. |

The last two results came after the width and depth runs, which had both changes on. The flush was then removed; commit
`fac6fd6` has it in `src/gateway/tick_queue.h`. The split stays: on 400 nodes, single runs with thresholds of 1.0, 1.2 and
1.5 could not be told apart.

All changes together, on one idle Zen 3 machine with 400 shards at 2,000 searches/s, in three alternating runs: p99 fell from
109, 101 and 169 ms to 86, 80 and 83 ms. That comparison includes the index changes of the same period.

### Scanning beside the fence

The first idea was to scan at once, and to scan again if the fence named a later position. At 35 writes/s, an estimated fifth of all
batches would have repeated on some node, which is far inside the 99th percentile. But a read needs only the writes that were
applied before it began, and each of those is already in the log of every in-sync member. So a replica that has applied its
whole log needs the fence only to rule out a later epoch. Any other replica fences first, as before, and no write causes a
second scan. Without the condition on the log, 252 of 300 simulator seeds fail.

Not built: replicas that report their epoch to the aggregator, which then forms the majority. It needs three requests per
group, and the gateways have no room for them.

### Texts from the aggregators

Each aggregator fetches its best four hits per query, in one request per node and batch. That reads four times the texts. 400
nodes and 16 two-core gateways at 6,000 searches/s, one run of 7 or 8 s per figure:

| Gateways | With the prefetch: p50, p99 | Without: p50, p99 |
|---|---|---|
| All 16 aggregate and serve clients | 129, 205 ms (three texts a slice) | 178, 339 ms |
| The best division of roles: 10 aggregators with it, and 6 without | 65, 109 and 71, 143 ms | 64, 123 and 66, 124 ms |
| 4 or 5 aggregators | Not run | 99, 192 and 101, 198 ms |

The guess was a clear win. It is a tie once the roles are divided well, since the bytes cost the tunnels what the packets
saved. It stays because it wins where every gateway does both jobs. Dividing the roles, which `--aggregators` allows, gains more
than the prefetch does.

### Thread scheduling

One node on four saturated cores, two runs each, mean ms of the fetch and of the network part of a scan:

| Setting | Fetch | Network |
|---|---|---|
| Default | 3.7, 3.2 | 2.4, 2.1 |
| **A slice of 0.1 ms for the event loop and the text reads** | 2.7, 2.6 | 1.6, 1.5 |
| A slice of 50 ms for the scan threads | 2.6, 2.7 | 2.1, 2.0 |
| That, with nice 5 and `SCHED_BATCH` | 2.4, 1.8 | 1.3, 1.0 |

The short slice changes no thread's share, so it is safe on a shared machine. The gain did not show in the total, which varied
by more. On separate machines, no setting for the scan threads helped. `SCHED_IDLE` doubled the scan time on a shared one.

### Ticks

Shorter ticks lost. On 4 shards of 5 million passages with four gateways, p99 was 79 ms at 1.5 ms, 65 to 70 ms at the default
of about 2.7 ms, and 61 ms at 6 ms. At 1.5 ms a node spent over a fifth of its cores on packets.

## What is left

On 400 machines p99 is now 111 to 149 ms, with every answer full. Three round trips of bare messages take 19 to 24 ms at p99 on
the idle cluster, and a search makes four. The ticks add up to 13 ms, and the slowest of 150 scans about 27 ms. Under load
the aggregators are 70% busy, mostly in the tunnels, so each round trip's p99 rises from 4 to 18 ms. No division of 32 gateway
cores and no tick between 7 and 10 ms gave less than 109 ms.

A storm has two bad phases. Its first second has a median over 300 ms; the cause was not isolated. Later, a shard with one verified
replica sends every batch to that node, which also serves as the donor, and some such nodes saturate.

| Tried for the storm, one run each | Result |
|---|---|
| Nothing | Repaired in 18 s; 5,020 refusals; p99 476 and 351 ms per 10 s |
| Repair and compaction threads at nice 10 | 22 s; 10,047 refusals; 448, 358 and 365 ms |
| A repair budget of at most 0.3 cores while scans arrive | 41 s; 5,312 refusals; 517, 139, 337, 284 and 201 ms |

The lower budget followed from a real effect: gateways avoid a node that repairs, so its budget sees no waiting queries and
stays at the ceiling. But it only made the phase with one replica longer. Not tried: keeping a node's other shards away from it
while it is some shard's only replica.

A burst of 3,500 single writes/s raises p99 on large shards from 70 to over 200 ms; [below](#a-write-burst) is its profile.

The processor time per search outside the scan did not fall: about 170 µs on a gateway before and after, and 95 µs for
ten text reads on a node, mostly in the kernel's page cache lookup and copy.

An earlier stall of 1.9 s was not explained, and did not recur after the change to hedging: the slowest search then took
0.83 s, in a storm.

## Many small shards on one machine

On an idle 32-core Zen 5, 400 shards on 12 processes gave a p99 of 35 to 68 ms at 6,000 searches/s, as the host's speed varied.
A profile had the machine 85% busy, and batches of 8 queries. A node's 100 shards are too small for a search to join a pass, so
each batch cost 100 fences and a pass over 64 MB, with half of the kernel's 16 lanes empty.

| `--tick-ms`, two runs of 10 s | p99, ms | Idle |
|---|---|---|
| The default, about 2.7 | 68, 48 | 19% |
| The default without hedging | 47, 47 | 19% |
| 4 | 47, 36 | 25% |
| 5 | 44, 34 | 28% |
| 5, with `spread` | 38, 35 | 28% |
| 6 | 30, 28 | 33% |
| 7 | 32, 29 | 38% |
| 8 | 27, 26 | 43% |
| 10 | 28, 28 | 49% |

A larger share of the scan's latency was not tried as the rule, because it would also delay searches of one large shard, which
join the pass that is under way. The tick now grows by 15 µs per shard, which gives about 8 ms here and hardly changes a small
cluster. Three alternating runs of each commit, with p99 per 10 s:

| Machine | Before | After |
|---|---|---|
| Zen 5, 6,000 searches/s | 48 to 56, 44 to 47, 41 to 48 ms | 23 to 25, 23 to 24, 22 to 23 ms |
| Zen 3, 2,000 searches/s | 100, 87, 156 ms | 86, 114, 92 ms: no gain |
| Zen 3, full answers/s of 6,000 offered | 2,988, 2,938, 2,682 | 2,844, 3,158, 2,952: no gain |

## A write burst

One shard of 5 million passages with three four-core replicas on one idle Zen 5 took 6,000 searches/s, and for 10 s a quarter of
the cluster's burst: 875 single writes/s. Two runs each, in ms per 2.5 s:

| Replicas | p50 | p99 | p50 in the burst | p99 in the burst |
|---|---|---|---|---|
| Three | 16 to 18 | 25 to 30 | 26 to 31 | 43 to 54 |
| Two | 16 to 28 | 24 to 44 | 37 to 41 | 60 to 81 |

In the burst, the nodes are 3% idle, and applying, logging and compacting take 13% of their cores. A write takes 14 ms, so a
replica has almost never applied its whole log, and by the code each scan then follows its fence instead of running beside it.
Two replicas that are already near their capacity cannot absorb both.

A slice of 0.1 ms for the apply threads, with or without the log writer, gave a median of 20 to 32 ms against 22 to 32 ms in three
alternating runs. That is within the noise, so it was not kept.

## Separate machines at 7ca3e93

| p99 at 6,000 searches/s | Earlier, on other machines | 7ca3e93 |
|---|---|---|
| Depth, healthy, with a tick of 6 ms | 57 to 60 ms | 43 to 46 ms |
| Depth, write burst and a lost machine | 231 ms | 141 ms |
| Width, with one aggregator on a slow machine | | 176 to 615 ms |
| Width, without it | 111 to 149 ms | 132 to 241 ms |

Neither difference can be assigned to the code, because the commits did not run on the same machines. For width, the flush was removed
in between, and an aggregator's tick grew by 0.6 ms. Alternating the two commits on one cluster would settle it.
