# Refusing searches under overload

[admission-by-queueing-delay.md](admission-by-queueing-delay.md) has replaced the last rule of this entry.

## Problem

Open-loop clients do not slow down. Without a limit, queues grow until nodes refuse scans, and the cluster then spends its
time on partial answers: at 9,000 searches/s on a cluster that could do about 7,000, a sixth of the answers were partial
and the median was 258 ms.

## Options

| Option | Verdict |
|---|---|
| A fixed limit on running searches | No value fits both a cluster that answers in 3 ms and one that needs 100 ms. It remains as the ceiling, 8,192. |
| Refuse whenever latency exceeds a target | Not built. A stall of 200 ms would refuse searches that the cluster absorbs a moment later. |
| The nodes' queueing delay alone | It misses a saturated gateway. It is used as a second signal. |
| **A limit that falls when even the fastest search is slow for 500 ms** | Chosen. The first cut is to 1.5 × throughput × target, and then it moves by 10% per 100 ms. |

## The target

The first default was 40 ms, to keep p99 near 50 ms during overload. That was wrong for shared scans, whose throughput
grows with the batch, and so with latency. On 4 shards of 5 million passages, offered 6,000 searches/s:

| Target | Full answers/s | p50 | p99 |
|---|---|---|---|
| 40 ms | 2,418 | 66 ms | 100 ms |
| 500 ms | 5,885 | 193 ms | 459 ms |

One run each. A refusal is worse for a caller than a slow answer within its timeout, so the default is 100 ms, which is also
the queueing delay at which a node refuses. The limit never falls below 64, so a few closed-loop clients are never refused.
Answers that waited for an unreachable shard are left out of the signal, since their latency is their timeout.

## A target for the tail

The rule above let the answered searches' p99 reach 200 to 500 ms. The goal became 100 ms. Each row is the change to the previous one.

| Rule | Result |
|---|---|
| Cut the limit when the median exceeds 45 ms for two intervals while more searches arrive than end | A cluster whose median was 50 ms because of its network lost a tenth of its searches, and became no faster. |
| Start at 75 ms, and lower the target to 42 ms as the refused share rises | Three nodes with full-size shards answered 1,400 searches/s of 6,000, with a p99 of 107 ms. Offered 3,000, they answered all at the same p99. On 240 machines, a stall started the refusals, and the lowered target kept them at 12 to 35%. |
| Also require 2% of the searches above 85 ms | 3,000 answered of 6,000, with a p99 of 159 ms |
| **70 ms instead; cut by 6% and raise by 1.5%; lower the target only beyond 20% refused** | 12 such nodes: 3,080 answered of 6,000, with a p99 of 105 ms |

One run each. The gateway does not see the queues between itself and its clients, which is why the threshold lies well below the target.

The higher threshold is a trade-off: it spares a cluster that is slow without a queue, but cuts a real overload later. The limits of
`admission_control_test` were raised with it, from 60 to 100 ms at twice the capacity, and at the start of an overload from 170 ms within
400 ms to 230 ms within 1 s.

## A target from the usual median

The refused share was the wrong way to tell a slow cluster from an overloaded one. The target is now 1.25 times the median of the times without refusals,
between 40 and 75 ms. The first cut comes when the median exceeds it, the queue grows, and Little's law predicts over 75 ms, for two intervals of 25 ms.
That restored the test's limits of 60 and 170 ms.

Three eight-core nodes with 6.3 million passages on one machine, offered 14,000 searches/s, one run of 4 s each:

| Least target | Answered/s | p50, ms | p99, ms |
|---|---|---|---|
| 45 ms, with a fetch | 10,117 | 53 | 121 |
| **40 ms, with texts in the replies** | 9,620 | 47 | 89 |

With 45 ms and 400 shards on a saturated machine, p99 was 77 to 133 ms. That was not repeated with 40.
