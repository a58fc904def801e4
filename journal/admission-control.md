# Refusing searches under overload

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
