# The aggregation tier

## Problem

A search needs a reply for every shard. With one tier, each gateway sends each batch to a third of the nodes, and each
request makes its node fence with its peers. So a gateway's messages grow with the cluster, and a node's with the
number of gateways.

The test machines (AMD EPYC Zen 5 virtual machines, joined by user-space tunnels) made this visible at 40 nodes. A round
trip took 1.8 ms and cost 110 µs of processor time, 35 µs of it in one tunnel thread. A burst to 40 nodes took 4.3 ms.
With two gateways and a tick of 1.4 ms, a one-core node got 310 scan requests a second. It spent about half of its core
on packets, mostly those of fences, and 6,000 searches/s were mostly refused (by a latency target of 40 ms),
and the rest took 88 ms. A tick of 10 ms brought the packets down to a quarter of the core.

For 400 nodes that leaves no setting: few gateways cannot send enough packets, and many cost the nodes too many.

## Options

| Option | Result |
|---|---|
| One tier, 8 gateways | 400 nodes, 2,000 searches/s: p50 109 ms, p99 592 ms (one run of 8 s) |
| **Gateways aggregate for each other** | The same cluster and rate, two minutes earlier: p50 about 70 ms, p99 101 to 166 ms in the windows without a storm |
| Aggregation on the nodes | Not built. The aggregator would share one core with a scan, and batches of different gateways would still reach the nodes separately. |

Each live gateway owns a slice of the shards and serves `ScanRequest` as a node does. It batches again, over the requests
of all gateways, so a node gets one stream however many gateways there are. The front gateway sees the aggregators as the
"nodes" of a second topology, so retries and hedging needed no new code. The price is a round trip and a tick, about 5 ms.
The tier starts at 32 nodes; that threshold is an estimate from message counts, not a measured crossover.

## Smaller replies

IDs are hashed to shards, so a node with 3 of 400 shards holds five of the top ten with a probability of 6e-9. A node is
asked for the least k whose binomial tail makes a repeat rarer than 2e-4, and the merge repeats the scan if a full reply
ends before the k-th winner. Its gain was not measured by itself. The same check gives exact counts for `collapse`.

A speculative `max_distance` was not built. A sample of codes that fits a gateway gives a weaker bound than a node's own
k-th distance, and a first round over some shards costs another 12 ms. On 3 × 100,000 rows the index benchmark also showed
no gain from a known threshold.

## Placement

Placing shard s on nodes 3s, 3s + 1, 3s + 2 modulo 40 makes a ring. By calculation, a batch then goes to 18 of 40 nodes
instead of 13 of 39, and each fences with up to four peers instead of two. The controller now places shards on disjoint groups.

## What did not reach the target

At 400 nodes the median is 36 ms and p99 70 ms even at 100 searches/s. A search takes five round trips in sequence
(client, aggregator, node, fence, fetch), and waits for the slowest of 133 nodes whose speeds differ by a factor of two or
more. At 6,000 searches/s a typical node spends 50% of its core scanning and 25% on packets, and the slowest groups
saturate. One gateway's round trips took 4.5 ms and another's 20 ms under the same load.

| Tried at 6,000 searches/s | Result |
|---|---|
| Pruned scan on 3 × 100,000 rows, 30 queries a pass | 4,900 queries/s per core against 7,100 for the plain scan. The index now builds no layout below 400,000 rows. |
| Scan threads at nice 5 with `SCHED_BATCH` (39 nodes, k = 1) | p99 76 ms against 69 ms: no gain |
| Ticks of 2.5 and 4.75 ms (400 nodes) | p50 145 ms, p99 286 ms, 10% refused |
| Ticks of 8 and 10 ms | p50 150 ms, p99 917 ms, with a stall of unknown cause |
| k = 1, which removes nine tenths of the fetches | p50 94 ms against 205 ms for k = 10 in the next run |

Each row is one run of about 8 s, and repeated runs differed by a factor of two. [tail-latency.md](tail-latency.md) continues from here: the saturated groups
turned out to be caused by hedging.

## Aggregators that take turns

With one slice for each of 8 aggregators, a search waited for two batches, three quarters of the prefetched texts lost the merge, and
the messages between gateways grew with the square of their number. It worked only if clients avoided the aggregators. The table is from
the latency simulator: 400 shards of 5,000 passages on 240 one-core nodes, 12 four-core gateways that all serve clients, 6,000 mixed
searches/s, one seed and 2 s each.

| Design | p50, ms | p99, ms | Busiest gateway |
|---|---|---|---|
| 8 slices with fixed owners | 168 | 277, with 26% refused | Saturated |
| That, with clients only on the other 4 gateways | 28 | 44 | 57% |
| Fixed owners, coalesced replies, ticks of 8 and 6 ms | 35 | 52 | 60% |
| That, with all gateways' ticks in phase, so that aggregators wait 1.7 ms | 35 | 59 | 60% |
| No aggregation, on 4 eight-core gateways | 28 | 242, with 34% refused | Saturated |
| Turns of 8 ms, 1 slice | 35 | 56 | 31% |
| **Turns of 6 ms, 2 slices** | 28 | 42 | 39% |
| Turns of 6 ms, 4 slices | 28 | 40 | 49% |

Aligned ticks were the first guess, and gained nothing: the gateways were limited by messages and bytes, not by the second wait.
Turns separate the number of slices, which sets those costs, from the number of gateways that share the work. One slice reads no
text in vain, but its burst of 80 requests is too long.

The gateways must agree on the turn, and wall clocks differ by more than a turn. Each reply therefore states when its request arrived,
and a gateway counts turns by the first aggregator's clock. A first prototype sent a late request's batch at once. Such a batch costs as
many messages as a full one, so it made more requests late, and every configuration collapsed.

### On 240 machines

400 shards of 10,000 passages on 240 one-core nodes, 12 four-core gateways that all serve clients, a format 1 model, 6,000 mixed searches/s.
Both versions ran on the same machines in one series, with 10 s a run and gateways restarted for each. The p99 covers answered searches.
Unless a row says otherwise, a slice had 128 nodes, and an aggregator waited 1.25 ms after its turn.

| Variant | p50, ms | p99, ms | Refused |
|---|---|---|---|
| `41f7d39` | 97, 108, 106 | 241, 202, 337 | 0.1%, 0, 5%, and 312 partial answers in the last |
| Turns | 74, 63, 65 | 221, 229, 184 | 29%, 12%, 25% |
| At 2,000 searches/s | 30 | 50 | 0 |
| Earlier hedges, with three times the budget | 59 | 205 | 8% |
| 64 nodes a slice | 56 | 273 | 6% |
| Replica choice mostly by open work | 60 | 207 | 6% |
| Turns of 9 ms | 59 | 173 | 3% |
| A margin of 3.75 ms | 59 | 138 | 2% |
| One node paused | 78 | 179 | 35% |
| One node at half speed | 59 | 306 | 15% |

Those refusals came from a [fault in admission](admission-control.md#a-target-for-the-tail). With it fixed:

| Variant | p50, ms | p99, ms | Refused |
|---|---|---|---|
| Turns | 68, 52 | 203, 228 | 6%, 1% |
| An aggregator loses its turn at 3 times the best latency, not 1.5 | 47 | 111 | 0 |
| That, 64 nodes a slice, and no fetch of likely winners during a hedge | 63 | 154 | 0.8% |
| That, with clients on 4 gateways and 8 other aggregators | 64 | 165 | 0.3% |
| Instead with a margin of 3.75 ms and earlier hedges | 52 | 100 | 0 |
| Instead with a margin of 2.5 ms and 40 nodes a slice | 57 | 107 | 0 |
| Instead with a margin of 2.5 ms and turns of 9 ms | 59 | 106 | 4% |
| **Only 64 nodes a slice and a margin of 2.5 ms** | 50 | 83 | 0 |

The last row is the default. It is the best of these single runs, so expect worse. None of 300 checked answers was wrong, and no new run had a
partial answer.

The simulator had predicted 40 ms. It had the nodes 10% busy, and they were 45 to 55% busy. A node took 5 ms on average, but on a tenth of them
more than 2% of the replies took over 20 ms, so nearly every batch needed a hedge. More requests also missed their turn: the gateways
sent 68,000 requests/s with the short margin and 54,000 with the longer one, where perfect turns need about 36,000. Single seconds with a p99
of 200 to 400 ms occurred in both versions, and their cause was not isolated.

A search still makes three round trips behind its gateway, and its slice's reply waits 5 to 7 ms for texts, of which about 60% lose the merge.
Not tried: forwarding a late request to the next aggregator, and nodes with two cores.

## Later attempts in the simulator

Width at 6,000 searches/s, p99 in ms, runs of 2.5 or 3 s. A query's fixed cost on a small shard was lowered from 28 to 12 µs, an estimate for the cheaper filters.

| Variant | Usual jitter | 1.2 ms of jitter |
|---|---|---|
| With 28 µs | 132 | |
| With 12 µs, three seeds | 50, 48, 63 | 63, 68, 78 |
| Turns of 4 ms | 44 | 117, with 4% refused |
| One forward per turn, at its end | 45, with a quarter fewer scan requests | 63, with 60% more fetches |
| Both | 46 | 117, with 26% refused |
| A margin of 1.5 ms; hedges at 1.25 times the median | 52; 55, against 54 | |

None was kept: each gains a few milliseconds at most, and those tried on a noisy network were no better there. A slice's reply still waits about 5 ms for texts.
