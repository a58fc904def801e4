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
least limit, because no refusal could have shortened those. The allowance shrinks by the refused share. That cannot sustain itself as the
[earlier attempt](admission-control.md) did, if a queue shrinks at least in proportion to the load. A refusal is delayed by the latency objective.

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

## Next steps

- **Why the clients see 60 ms when the gateways aim below 50.** In a trace with immediate refusals, some gateways kept a stable queue just below their trigger, while others refused. The queues in front of
  admission also count only at the clients. Neither share was measured. A queueing delay that the nodes report would give all gateways one signal, and need no base latency.
- **A cluster that has become slower by less than the allowance** keeps its old base latency until the load is low. After an overload, it may refuse more than it has to.
- **Two classes.** Share the base latency and the running count, and keep one limit for each class. Give batch searches triggers and an allowance of a few ms, and no least limit, so that they yield first.
  Take the median from interactive searches while there are any.
