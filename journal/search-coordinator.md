# The search path as a state machine

## Problem

At `41f7d39`, fan-out mixed its decisions with sockets and clocks, so its 48 constants could only be tuned on machines whose
runs differed twofold. Every search waited for the slowest query of its batch. A refusal counted as a fast reply, retries had no
budget, losing hedges ran on, and a client's short timeout counted as a failure of the node.

## Design

`SearchCoordinator` consumes replies and the time, and returns actions. A gateway runs one for its own searches and one as an
aggregator, and the latency simulator runs the same code.

| Question | Options | Choice |
|---|---|---|
| Replies per query | One call per query, or a stream of replies to one call | The stream. A call costs a node a fence and a lease for each shard. |
| State per search | An entry for each shard, or entries only after a hedge or a refusal | The latter, so an ordinary reply takes constant time at 4,000 shards. |
| Overlapping replies | Drop the hits of shards that are served already, or accept a reply only if it covers all that it overlaps | The latter. Copy counts cannot be split by shard. |
| When to hedge | A percentile of all latencies, or relative to the same query on the other shards | The latter. IDs are hashed, so a query is equally hard everywhere, and a percentile hedges exactly the expensive queries. |
| Hedge delay | A percentile estimator beside the budget, or a delay that rises as the budget empties | The latter: one mechanism less. |
| Trying a failed node again | A user's search, or an empty request | The empty request, which also tells a hard query from a dead node. |

## Measurements

12 shards of 100,000 passages on 12 two-core Zen 5 machines, two four-core gateways, mixed traffic, 8 s a run, at `918492c`.
At 6,000 searches/s the slowest group is 90% busy, and admission refused 1 to 6% in the new runs.

| At 6,000 searches/s | p50, ms | p99 of the answered, ms |
|---|---|---|
| `41f7d39` | 75, 77 | 143, 230 |
| The coordinator | 63, 48 | 170, 107 |
| Without texts in the scan replies | 52, 47 | 117, 95 |
| With a tick of 3 ms instead of 1.7 | 40, 43 | 95, 104 |
| That, without texts in the replies | 52 | 121 |
| Ticks of 5 and 8 ms | 43, 43 | 105, 96 |
| `spread`, with a tick of 5 ms | 72, and a third refused | 123 |

Texts in the replies save a fetch of 8 to 13 ms, and read 2.8 times as many. On saturated nodes that is a tie, and with the longer
tick it gains 10 ms. At 3,000 searches/s, ticks of 1.7, 3 and 5 ms gave a p99 of 50, 39 and 39 ms, so the tick is now at least a
fifth of the nodes' latency. The guess was that the node's shared passes would make the gateway's tick unnecessary. But these nodes were
82% busy even at half the rate, a third of it in the kernel and the tunnel.

## What failed

- **Hits first, texts later.** An aggregator replied with its hits at once, and then with only its expected share of the texts.
  That wasted few texts, but the gateways fetched the rest with 50,000 to 70,000 requests/s. The simulated width had a p99 of
  144 ms, against 44 ms with more texts in one reply. Commit `b6f88c7` has the code.
- **Failover without a budget** after 100 ms of silence. A saturated gateway finds every peer silent, and in the simulator it then retried
  up to twice its own work. Only a search that has used half of its timeout is now exempt.
