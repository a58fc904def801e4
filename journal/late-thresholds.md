# A wide fleet at 6,000 searches/s

## Problem

On 201 two-core nodes, p99 was 56 ms at 1,000 searches/s and 85 ms at 2,000. The cluster saturated at 2,900/s while the median node was 55% busy.
At 2,000/s a request to a node took 12 ms on average, but the slowest of a slice's 33 took 26 ms. The guess was that aggregators choose their replicas badly.

## Calibration

The run's records show stolen time of under 3% of the busy time on most machines, and up to 100% on a few. The simulator got a contention for each
machine, which multiplies the rate of its stalls, speeds that drift over seconds, and nodes that run their queries in order. About ten values were
fitted to this one run, so the match is no prediction. Each cell has p50 and p99 in ms; the simulated ones are means of three seeds of 2 s.

| Searches/s | Measured | Simulated, the same search path | Simulated, today |
|---|---|---|---|
| 1,000 | 29, 56 | 27, 59 | 26, 56 |
| 2,000 | 38, 85 | 35, 75 | 31, 64 |
| 3,000 | 63, 152, 10% refused | 57, 113, 1% refused | 43, 93, 0.6% refused |
| 4,500 | 62, 128, 36% refused | 63, 127, 35% refused | 56, 117, 20% refused |

All further figures are from the scenario `full-size` unless they are called real: 201 six-core nodes, 6,000 searches/s, and an assumed 1.2 core-ms
for a search on a node. Each is the mean p99 of three or four seeds of 1 to 3 s. Seeds differ by 20 ms or more, so a difference below 5 ms is noise. On four-core
gateways, one collapsing seed makes up much of each mean.

## The slowest group

The guess was wrong. With scans 1.6 times as expensive, the mean node is 66% busy and the slowest group of three is saturated, whatever the choice within it.

| Option, at 1.6 times the cost | p99, ms | Verdict |
|---|---|---|
| Rotation that passes over a replica at 1.25, 1.5 or 2 times the best latency | 230, 195, 196 | 1.5 stays |
| Shares that fall smoothly with the latency, five settings | 135 to 222 | No gain at the normal cost (91 against 71 on four-core gateways). Not kept. |
| The next rows start from one of those settings | 142 | |
| A probe of 5 nodes in each slice | 73 | Removed. It costs a round trip, and [lost](threshold-first.md#the-probe-is-off) in every real run. |
| **A threshold for the open requests, once 50, 75 or 88% of the shards have answered** | 75, 78, 81 | Kept, at 50%. At the normal cost: 59 against 62. |

The late threshold regulates itself: only queued searches gain from it, so a group gets cheaper work as it falls behind. In the real index with six
shards of a million passages, a search for 4 hits took 430 to 440 µs, and 240 to 270 µs with the best distance given. The simulator assumes that ratio.

A real check used 12 nodes of 400,000 passages on one eight-core Zen 5 machine, with one node on a quarter of a core, and two gateways that differed only
in this. Three alternating runs of 4 s at 2,600 searches/s:

| | Answered/s | p99 of the answered, ms |
|---|---|---|
| Without | 1,298, 1,357, 1,364 | 147, 148, 131 |
| With | 1,507, 1,564, 1,661 | 159, 240, 180 |

The capacity rose by 15 to 22%. The tail of the admitted searches was worse, also at 1,300/s (131, 141, 91 against 111, 109, 85 ms). The cause was not found.

Not built: nodes that report their backlog. An aggregator meets a node every 60 ms or so, and a queue lasts 10 ms. Splitting a batch over three replicas costs
as many messages as a slot of a third, which also shortens the wait.

## The gateways

Four-core gateways saturate first. Their lateness makes searches miss their time slot, and each late search costs 33 further requests.

| Change, alone, on 16 four-core gateways | p99, ms | Verdict |
|---|---|---|
| **Nodes compress their replies** | 124 to 91 | Kept for aggregators only. Real passages shrink 3.0 to 3.4 times, at about 5 ns a byte on the node. |
| **Up to 192 spare texts in a reply, not 64** | 107 to 91 | Kept. At this rate many batches had fallen back to a fetch. |
| An aggregator returns a late search, for the next slot | 94 to 99 | Not kept |
| Aggregators get slots by the round trip that they report | 94 to 86 | Not kept. With the previous row it gave 77, but larger gateways gain more. |
| A fence with both peers at once | No gain, or 1 ms on eight-core gateways | |
| Earlier hedges with two to four times the budget | No gain on larger gateways | |

A real profile of an aggregator of 33 nodes at 1,000 searches/s showed one thread 57% busy, a quarter of that in decompression. A batch of 20 thus took
it 11 ms. With reading and decoding on other threads it was 23% busy (one run each, on a busy machine). In the simulator that change gave 58 against 76 ms.

| Gateways, with all changes | p50, ms | p99 by seed, ms |
|---|---|---|
| 16 with four cores | 42 | 119, 198, 75, 113, and 6% refused |
| 15 with six cores | 32 | 56, 82, 54, 68 |
| 11 with eight cores | 33 | 63, 76, 62, 62 |
| Those, with a slot of 2.5 instead of 3.7 ms | 31 | 54, 74, 56, 56 |
| Those, with the earlier search path and one client machine | 43 | 72, 87, 63, 65 |

The slot is now 200 µs times the nodes per gateway, with a grace period of 2 ms at any length. One slice was worse, and three were the same as two.
Shifting the aggregators' order, so that each meets every replica, showed no gain and was removed.

## A storm

With 30 shards drifted, p99 was 111 ms (with one client machine, and four from here on). A search waited for the refusals of all 90 replicas, which cannot be hedged. It now stops waiting for a slow one once
the controller and a majority agree: 93 ms. Until the controller's view arrived, every gateway also asked the nodes again. An aggregator now says when a
majority has refused for drift: 80 ms.

## Pacing and admission

A batch that was due always went before paced retries, which could starve until their deadline. Both now leave together, and neither waits over 20 ms.

After a stall, a gateway cut its limit to the target median, and refused 0.07 to 0.17% of the searches in three scenarios below saturation. A cut to 75 ms of work
refused 0.01 to 0.14%. A cut to the running searches refused at most 0.01%, but held an overload's queue for too long. At 2.5 times the scan cost, the admitted searches have a
p99 of 76 to 110 ms.

## The objective is missed

No setting reached 50 ms. With scans at 0.6 times the cost, p99 is 54 to 66 ms. A search crosses six network legs, and no hedge covers a stall of its client or
of its own gateway. The client's side alone adds about 12 ms at p99.
