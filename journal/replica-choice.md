# Which replicas a batch goes to

Spreading was removed in 0.3.0, with the shared pass of model formats 1 and 2 that it shortened. The simulator's fault tests moved from
`format2-slice` to `slice`, at the same rates and limits.

## Problem

A batch has to reach one replica of every shard. Sending it to few nodes saves messages, fences and per-query work. Sending
it to all nodes makes each node's pass a third as long, and lets a node keep one shard in its cache.

## Options

- **`fewest-nodes`**: a greedy set cover, weighted by each node's smoothed latency times its open requests.
- **`spread`**: each shard goes to its primary, unless another replica is expected to be three times faster.

39 one-core machines, 39 shards of 100,000 passages, 6,000 searches/s with k = 1, plain scan, one run of 6 s each:

| Choice | Tick | p50 | p99 |
|---|---|---|---|
| `fewest-nodes` | 5 ms | 33 and 37 ms | 114 and 98 ms |
| `fewest-nodes` | 8 ms | 46 ms | 91 ms |
| `spread` | 5 ms | 92 ms | 217 ms |
| `spread` | 8 ms | 49 ms | 355 ms, with refusals |
| `spread` | 10.4 ms | 58 ms | 115 ms |

The network's round trip drifted from 2.8 to 6 ms during this series, which counts against `spread`. With the pruned scan,
`spread` was also worse at each of three ticks.

One 32-core machine, 400 shards on 12 processes, 6,000 searches/s offered, which saturated it. Three alternating runs each:

| Choice | Full answers/s | p99 in the worst 10 s |
|---|---|---|
| `fewest-nodes` | 2,675, 2,648, 2,563 | 327, 504, 519 ms |
| `spread` | 2,605, 2,800, 2,621 | 274, 332, 335 ms |

The throughput is the same, and the ranges of p99 overlap.

## Decision

The guess was that `spread` would win on one-core nodes, whose passes are bound by memory. It did not: the threefold packets
cost more than the shorter pass saved, and one slow machine delays every batch until the load estimate moves its shard.
`fewest-nodes` became the default for shards of this size.

## Hedging

[tail-latency.md](tail-latency.md) has the later latency model, and the condition that a hedge must be expected to help.

The delay began as 1.5 times the 95th percentile. With a budget of 10%, that spent almost none of it, and hedged after some
35 ms. The delay is now the percentile at which hedges take half of the budget. The runs were too noisy to show a gain. A
hedged reply can cover other shards than the original, and a merged reply cannot be split, so a reply is accepted only if it
overlaps no accepted reply or includes all that it overlaps.

## Full-size shards

With a circular scan, a query takes one pass, and a node that scans three shards makes three. 12 shards of 5 million passages on 12 eight-core
nodes, mixed traffic, p50 and p99 in ms, 10 s a run:

| Searches/s | `fewest-nodes` | `spread`, with a fetch | `spread`, with texts in the replies |
|---|---|---|---|
| 1,200 | 28, 45 | | |
| 2,000 | 35, 57 | 33, 50 | 27, 43 and 29, 48 |
| 2,400 | | | 32, 54 |
| 3,000 | 43, 66 | 50, 105 and 49, 116 | 44, 109 and 41, 88 |

Spreading wins with slack and loses near saturation, so the default now chooses each second, by the nodes' mean latency. The switch
itself has run only in the simulator. Small shards and large clusters keep `fewest-nodes`, since messages limit them.

On one group of three such nodes, neither a lower priority for the scan threads nor seven threads on eight cores shortened the round trip
beyond the noise. Under overload there, one node got 8 of 1,600 searches/s: each node's open work was compared with its own usual load, so an
idle node looked overloaded by any batch. The candidates now share that reference.

## Faults on those 12 machines

One run of 10 s each, with the choice fixed.

| Searches/s | `spread`: p50, p99 in ms | `fewest-nodes` |
|---|---|---|
| 2,000 | 27, 43 and 29, 48 | 35, 57 |
| 2,000, one node paused | 33, 62 | 36, 62 |
| 2,000, one node at half speed | 32, 80 | 37, 64 |
| 2,000, and 3,500 writes/s for 4 s | 37, 76 | |
| 3,000 | 41, 88 and 44, 109 | 43, 66 |
| 6,000 | | 3,080/s answered, with a p99 of 105 |

The scan is the limit: the nodes are 95% busy at 3,000 searches/s.
