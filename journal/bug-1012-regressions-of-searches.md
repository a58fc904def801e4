# Bug 1012: two speed changes cost searches in faults

## Found by

The [full-size run](where-the-time-goes.md), and the latency simulator of [bug 802](bug-802-lost-zone-and-storm.md). Neither change was released.

## How it showed

A burst of writes caused 2,260 fences a second, and 0.3.0 had none. A lost zone refused 0.7% of the searches, and the simulated return of 30 shards 3.5%.

## Cause

- The [lower limit of conflict tests](write-burst.md) saves processor time by a fence, also on a node that has time to spare. A slow peer keeps enough writes unstable to reach it.
- A search waited up to 300 ms for a returning shard. Admission control took that for a queue, and lowered its limit.
- That change did not cause the refusals of the lost zone, in which no shard returns. Ten simulated seeds gave identical results with and without its choice of replicas.
  The hosts withheld 13% of the nodes' cores in that run, against 6% in that of 0.3.0, and 23% against 14% of the gateways'.

## Fix

The lower limit holds only while every scan thread has work. Three nodes behind proxies with a round trip of 4 to 7 ms, two of them with syncs of 200 ms, had 1,000 searches/s in batches of 8 ms, and 300 writes/s. The runs alternated.

| Build | Queries of 12,000 that fenced for large entries | Repeated after a conflict | p50, ms | p99, ms | Nodes' core-seconds |
|---|---|---|---|---|---|
| Before | 11,735, 11,722, 11,736 | About 20 | 23, 23, 22 | 37, 32, 32 | 11.4, 11.4, 10.6 |
| After | 428, 46, 36 | About 4,000 | 18, 18, 19 | 30, 30, 50 | 13.6, 13.0, 10.6 |

A search waits for a returning shard at most one objective longer than for most shards, and admission control does not count that wait.
These are means of ten seeds of `simulate_latency contended-fleet --rate 6000 --fault return --drifted-shards 30 --duration 5`:

| Wait | p99, ms | Partial | Refused |
|---|---|---|---|
| Up to 300 ms, as before | 179 | 18% | 2.8% |
| None beyond 35 ms | 129 | 55% | 0.07% |
| Up to 150 ms, and up to 100 ms | 162, 149 | 17%, 18% | 3.1%, 3.1% |
| The median latency and 25 ms | 132 | 50% | 0.13% |
| The median latency and 50 ms | 140 | 23% | 1.8% |
| Up to 300 ms, not counted | 173 | 20% | 0.9% |
| **The median latency and 50 ms, not counted** | 138 | 24% | 0.4% |

## Cost

More answers are partial while shards return on contended hosts. The `node` time of such a search omits that wait. The burst on saturated nodes was not measured again.

## Tests

`a_full_answer_waits_for_a_returning_shard_as_long_as_other_nodes_stall`, and the limits in `tests/unit/repair/write_conflicts_test.cpp`.
