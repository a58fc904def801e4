# Admission by queueing delay

## Problem

The real fleet refused up to 1% of 6,000 searches/s with half of its cores idle, and had a median of 62 to 81 ms under overload. The latency simulator and the unit tests show three causes.
The real runs were not repeated.

1. **The limit compared the whole latency with a target.** Its trigger was a fixed 75 ms, which a slow network or the slowest of 67 groups nearly uses up. Once it refused, it stopped
   learning the usual median, so a target below the latency of an idle cluster persisted. `full-size --jitter-ms 2.5 --random-balancing` lost 11% with the nodes 40% busy.
2. **The usual median included the queue.** Under slowly rising load, the target rose with it, up to 75 ms.
3. **An immediate refusal attracts clients that prefer the fewest open requests.** The refusing gateway never has more open than its limit, so it gets all excess traffic, and the
   lowest limit throttles the cluster. With such clients, the same scenario lost 31 to 37%. This cause is new with [gateway-choice.md](gateway-choice.md).

## Design

[scaling.md](../docs/scaling.md#overload) has the rule. The base latency is the lowest smoothed median. It rises only in an interval in which no more searches ran than the
least limit, because no refusal could have shortened those. The allowance shrank by the refused share, until [the ratchet](#the-ratchet) was found. A refusal is delayed by the latency objective.

## Results

Latency simulator, seeds 1 to 3, 2 s each, with clients that prefer the fewest open searches. 32 groups are `narrow-fleet --aggregation-nodes 999`, and 67 are `full-size`. Rates above
6,000 rise to their value during the warm-up (`--ramp 0.1`, and `--warmup 2` above capacity). Latencies are in ms at the clients.

| Groups | Load | Refused before, % | After | p50 before | After | p99 before | After |
|---|---|---|---|---|---|---|---|
| 32 | 6,000/s, jitter of 5 ms | 65, 55, 61 | 0, 0, 0 | 83, 83, 83 | 89, 88, 89 | 129, 123, 126 | 143, 132, 133 |
| 67 | 6,000/s, jitter of 2.5 ms | 32, 31, 37 | 0, 0, 0 | 59, 60, 59 | 63, 64, 62 | 90, 97, 92 | 95, 108, 100 |
| 32 | 16,000/s, at capacity | 0, 0, 0 | 0, 0, 0 | 52, 48, 45 | The same | 92, 89, 78 | The same |
| 67 | 10,000/s, at capacity | 0, 11, 0 | 0, 0, 0 | 51, 44, 44 | 51, 56, 44 | 82, 86, 77 | 82, 105, 77 |
| 32 | 24,000/s | 34, 36, 32 | 30, 31, 29 | 54, 50, 49 | 64, 61, 60 | 109, 102, 91 | 111, 123, 114 |
| 67 | 14,000/s | 39, 41, 37 | 24, 32, 19 | 41, 44, 42 | 58, 66, 64 | 70, 97, 79 | 103, 208, 119 |

**The needless refusals are gone, but the median under overload has not improved.** Above capacity, the cluster answers 5 to 29% more searches, and its median is 9 to 22 ms higher.
A shorter queue makes smaller batches, so every variant traded throughput for latency. `--target-latency-ms` moves along that curve.

## Variants

One seed each, with `--warmup 3`. Each cell has p50, p99 and the refused share.

| Variant | 32 groups, 24,000/s | 67 groups, 14,000/s |
|---|---|---|
| The earlier limit, with delayed refusals alone | 61, 114, 30% | 44, 74, 37% |
| A fixed allowance of 30 ms, begun only by a growing queue | 67, 121, 28% | 62, 102, 20% |
| That, with refusals delayed by 100 instead of 50 ms | 69, 121, 26% | 60, 98, 20% |
| A fixed allowance, also begun by a queue that stands above 30 ms | 60, 107, 29% | 63, 101, 20% |
| An allowance of 40 to 20 ms, by the ratio of arrivals to peak throughput, begun at 60 ms | 57, 111, 29% | 53, 87, 27% |

The last one needs three more averages, and the backlog of a stall inflates its peak. A fixed allowance failed `Slice.refuses_overload_early_and_excludes_no_shard` with a p99 of 140 ms.
The shrinking allowance fixed that, together with taking the first base latency from the shortest search. The two were not measured apart.

## The ratchet

The median under overload was not only higher: it rose for as long as the overload lasted. The gateways share the nodes' queues, and each held its own target. The one with the highest base latency pushed the
others down to their least limit. There they took the queue for their base latency, and pushed back. An allowance that shrank with the refused share made that worse, since it punished the loser.

The allowance now grows as a gateway's throughput falls, as in FAST TCP, so unequal base latencies give unequal shares and no winner. The base latency rises only after half a second at the least limit.
The two changes were not measured apart. Simulator, one tier, in ms:

| Scenario | p50 before | After | p99 before | After | Refused before, % | After |
|---|---|---|---|---|---|---|
| `slice`, six gateways, 12,000/s, from the first second | 65, 75, 77, 69 | 44, 46, 48, 43 | 119, 123, 140, 113 | 85, 69, 85, 71 | 46, 42, 42, 44 | 52, 49, 48, 47 |
| The same, from the fourth second of the overload | 90, 95, 85 | 57, 71, 56 | 176, 217, 163 | 91, 110, 100 | 45, 42, 41 | 49, 43, 45 |
| `narrow-fleet`, 30,000/s | 66, 34 | 69, 30 | 132, 65 | 115, 59 | 46, 58 | 50, 57 |

At 15,000/s, and with a jitter of 5 ms, `narrow-fleet` refuses nothing before or after. The shorter queue costs about a tenth of the throughput in `slice`, whose modelled scans gain from large batches.

## Next steps

- **The median is still 56 to 71 ms in a long overload.** The queues in front of admission count only at the clients, and their share was not measured. A queueing delay that the nodes report would give all
  gateways one signal, and need no base latency.
- **A cluster that has become slower by less than the allowance** keeps its old base latency until the load is low. After an overload, it may refuse more than it has to.

## Delays that are no queue

On contended hosts, gateways refused up to 8% with three quarters of all cores idle. The likely course is that their base latency came from a quiet moment, the hosts then added 50 ms, and the limit fell
without shortening anything. The simulator's `oversubscribed` [reproduces that](search-handoffs.md).

| Option | Verdict |
|---|---|
| Higher thresholds | Every real overload would get them too. |
| The fastest reply of a search, as in CoDel | On a contended gateway, even that is slow. Not built. |
| **Count only the nodes' own time, unless the gateway is busy** | Chosen. Nodes already report it. Other delays count beyond 200 ms, since a saturated tunnel or node loop is a queue that nobody measures. |

The gateway is busy at 80% of a loop's core, of its quota, or of the cores that it may use. The last was added for gateways that share their cores with nodes, where no thread reaches 80%. Withheld time counts in none.

| Simulator, 6,000/s | Refused before, % | After |
|---|---|---|
| Wake-ups of 0.9 ms, with a fetch, three runs | 1.7, 0.3, 5.9 | 0 |
| Wake-ups of 1.3 ms, three runs | 0.8, 0, 2.1 | 0 |
| Wake-ups of 0.35 ms at 12,000/s, two runs | 13.8, 13.1 | 0, 0.01 |

The price is in the last row, where the tunnels are near saturation: the median rose from 63 and 69 ms to 86 and 94.
