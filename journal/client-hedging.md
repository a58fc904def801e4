# Clients hedge a stalled search

## Problem

At full size, the slowest 1% of the searches spent 58 to 301 ms between client and gateway, and 34 to 613 ms in the client. A host that pauses a gateway delays all of its open searches, and no hedge between nodes can
hide that. [An earlier trial](gateway-choice.md#the-exponent) repeated up to 10% of the searches after a fixed 30 or 40 ms, and only added load.

## The rule

A search is repeated on a second gateway when its gateway has been silent, or it has been open, for longer than a threshold. Each threshold adapts so that 1% of the searches get a hedge from it that loses. At most 5% are hedged.

Silence tells a busy client of a stall within 10 ms, and does not mistake an expensive search for one. Age covers a lost packet, and a gateway of which only one thread stalls. Only a hedge that loses raises its threshold,
so frequent stalls do not teach the client to wait for them. Only a full answer counts, and a 429 empties the budget.

## Real processes

One node with 200,000 passages, four gateways of 0.3.0 with TLS and the client shared six cores of an Emerald Rapids virtual machine. Each gateway was stopped about once a second, for a lognormal time with a median of 50 ms.
Three alternated runs of 8 s at 2,000 mixed searches/s. Every answer was full, and none of 900 checked ones was wrong.

| Load generator | p50, ms | p99 | p99.9 | Hedged |
|---|---|---|---|---|
| 0.3.0 | 2.0, 1.9, 1.5 | 108, 108, 133 | 159, 140, 231 | |
| `--no-hedging` | 2.1, 1.9, 1.8 | 95, 96, 52 | 289, 117, 162 | |
| **Hedging** | 1.9, 1.8, 1.6 | 20, 15, 16 | 97, 48, 137 | 2.3%, 3.6%, 2.5% |

A second cluster had 32 nodes with 1.5 million passages and three gateways on nine cores, with a stop about every 3 s and a median of 80 ms. Three alternated runs of 10 s at 400 searches/s. None of 600 checked answers was wrong.
Both variants missed 0.08%, 0.02% and 0.12%, which matches the refusals of [bug 106](bug-106-ambiguous-bounds.md) in other runs.

| Load generator | p50, ms | p99 | Hedged |
|---|---|---|---|
| `--no-hedging` | 6.1, 6.0, 5.5 | 207, 46, 31 | |
| **Hedging** | 7.3, 8.2, 6.1 | 51, 39, 32 | 3.5%, 3.5%, 2.2% |

**There the median rose.** Its cause was not examined. The hedges are further load for cores that all processes shared.

Under overload, at 9,000 searches/s on five cores without stops, 47%, 77% and 54% of the answers were full without hedges, and 58%, 55% and 61% with them. Under 2% were hedged. That noise would hide a small loss.

The Python clients sent 300 searches/s for 7 s after a warm-up, on three cores with the servers, and with a stop every 1.5 s. They then aimed at 0.5% of lost hedges.

| Client | p99, ms | p99.9 | Processor time of a search, µs |
|---|---|---|---|
| `Client` with threads, before | 7, 29, 49 | 97, 71, 92 | 855, 1,226, 1,009 |
| After | 10, 16, 9 | 41, 45, 36 | 1,028, 1,021, 1,018 |
| `AsyncClient`, before | 12, 7, 8 | 73, 90, 73 | 889, 948, 1,018 |
| After | 16, 13, 13 | 38, 44, 45 | 1,065, 1,024, 1,083 |

**The p99 of `AsyncClient` rose,** probably because an abandoned request closes its connection, and the next one needs a handshake. With stops of 80 ms every second and no warm-up, neither client gained.
That exceeds the budget, and opening 64 connections took `Client` 0.5 s, with or without hedges.

## The latency simulator

`oversubscribed` with 12 six-core gateways, 1 ns a byte and 6,000 searches/s, seeds 1 to 6. The median is 18 to 26 ms.

| Lost hedges for each threshold | p99, ms | p99.9 |
|---|---|---|
| No hedges | 47, 51, 65, 57, 69, 52 | 69, 93, 106, 101, 116, 122 |
| 0.5% | 48, 50, 68, 86, 69, 53 | 66, 67, 96, 136, 90, 71 |
| **1%** | 47, 47, 66, 58, 68, 53 | 60, 61, 93, 83, 84, 65 |
| 2% | 44, 45, 116, 54, 64, 50 | 55, 56, 197, 73, 80, 62 |
| No hedges, and a gateway's silence adds to its latency in the choice | 53, 53, 73, 66, 70, 55 | 93, 87, 123, 99, 104, 111 |

**Here hedges shorten only p99.9.** A hedge takes as long as any search, so it gains only from a stall that is well above the median. Expect it to remove tails of hundreds of milliseconds at full size, but not to bring a p99 of
100 ms to 50. With 2%, the hedges that lose would use up the budget. The two outliers were not examined.

## The load generator itself

With k = 100 at full size, each of three clients received 2,000 answers of 118 KB a second on two threads, and the slowest searches waited 1.5 s in them. Both causes below were reproduced on one machine, but neither was observed there.

**It parsed every hit,** although it checks only a sample. It now parses the hits of sampled answers only. With k = 100 at 2,000/s on one thread, in three alternated runs of 7 s:

| | Processor time with the start, s | p50, ms | p99 | p99 of the wait in the client |
|---|---|---|---|---|
| Before | 8.7, 9.8, 10.0 | 5.9, 7.0, 8.4 | 17, 28, 22 | 8.0, 13.5, 10.7 |
| After | 6.2, 6.4, 6.1 | 3.1, 3.6, 3.1 | 7, 11, 8 | 1.4, 2.1, 1.2 |

**Handshakes prolonged its backlog.** One takes 3 ms of the thread on each side, with the P-384 that this machine's OpenSSL prefers. After a stall, each thread started four for each URL, while its open connections waited to be read.
Here the client had 12 URLs, sent 2,000 mixed searches/s, and was stopped for 400 ms three times in a run:

| Handshakes at a time for each URL | p99, ms |
|---|---|
| Four, in two series | 647, 507, 576 and 580, 573, 660 |
| **One.** A request also prefers a URL with an idle connection, and a hedge waits for one. | 444, 453, 473 |
| None. The connections could then never grow. | 405, 409, 415 |

A thread for handshakes would close that gap, on the gateways too. It was not built.
