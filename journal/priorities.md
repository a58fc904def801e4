# Batch searches yield

## Problem

Review tools send most searches, and 40 of their requests raised a person's median from 5.5 to 40 ms. The target: with batch traffic at twice the capacity, the interactive p99 stays within 50 ms
without a refusal, and the batch gets 85% of the remaining capacity.

## Design

Each priority gets its own instance of an existing mechanism, so none of them needed a second mode.

| Resource | Batch searches get |
|---|---|
| Scan threads | A second `Scheduler`, which is asked only when the first has no step |
| Calls to nodes | A second coordinator with its own connections. Otherwise their long waits would distort the latency estimates, spend the retry budget, and lengthen the interval between batches. |
| Admission | A second `AdmissionControl` that starts low, behind a queue of 8,192. A tool with hundreds of connections then waits, and gets no 429. |
| The gateway's cores | Threads at nice 10 for the check of the winners, which is half of a search's time |

Not built: a batch limit that follows the interactive latency. Expensive interactive searches would push it to its minimum, although no batch search delays them.

## Results

`bench/scaling/priorities.sh` with interactive traffic at 30% of the capacity, on a very busy Xeon virtual machine. One node on one core, the gateway on two, and both clients on two. Each row is one run of 5 s, without checked answers.

| Passages | Capacity/s | Interactive p50, ms | p99 | Refused | Batch, share of the rest |
|---|---|---|---|---|---|
| 2.5 million; the node is the limit | 2,780 | 5.6 | 19 | None | 78% |
| 300,000; the gateway is saturated too | 4,730 | 9.7 | 55 | None | 66% |
| The same, with one thread for each client | 4,700 | 11 | 37 | None | 65% |

The batch's share missed its target. The capacity is measured under overload, where batches are large, and interactive searches come in small ones that cost more. That was not measured apart. On the saturated
gateway, refusing 7,200 searches a second took about 0.8 of its two cores, estimated from the threads' times. Parsing the JSON is only a part of that, so refusing earlier would not close the gap.

## Backpressure instead of refusals

A profile showed the cause: a refusal costs the gateway about 85 µs, a third of a small search, and most of that is HTTP on thousands of cold connections. Batches were
also small, because each finished search admitted one more. The setup: 3 million passages, with one core each for the node, the gateway and both clients, on the same busy machine
(load average 45 to 140). Interactive traffic was about 1,200/s, and the batch client offered about 8,000/s on up to 4,096 connections. Runs of 10 s, without checked answers.

| Change, each on top of those above | `timeout_ms` | Batch searches/s | Interactive p99, ms |
|---|---|---|---|
| None | 10,000 | 953, 957 | 73, 60 |
| A queue of 8,192 instead of 1,024, so that the client runs out of connections before any is refused | 10,000 | 2,029, 1,814 | 15, 30 |
| Admission in bursts of a third of the limit. The node's scan thread fell from 0.62 to 0.51 cores. | 10,000 | 2,197, 1,924 | 17, 16 |

The capacity moved between 2,500 and 4,200/s with the machine's load, so each share below is against a run of only interactive searches just before it.

| Final code, except where stated | Share of the rest | Interactive p99, ms | Interactive refused |
|---|---|---|---|
| The gateway is the limit, `timeout_ms` 10,000 | 79%, 86%, 99% | 21, 21, 25 | None |
| A filter of 0.1%, with which the node is saturated too | 91%, 73%, 99% | 17, 22, 27 | None |
| The gateway is the limit, `timeout_ms` 1,000, refusals after 0.5 s | 44%, 40%, 42% | 32, over 1,000, 518 | Up to 3.6% missed |
| The same, with each refusal held until 7/8 of the timeout, or 1 s | 77%, 64%, 66% | 36, 51, 52 | None |

The first two rows were measured before that last change, which they do not reach. **With the default timeout, a gateway that is the limit still misses the target**, since it refuses 3,000 searches a second.
At 32 groups a search costs a gateway many times a refusal, so I expect less of that there, but did not measure it. `/v1/searches` avoids it too.

## Left

Searches with phrases wait for the same text workers at either priority. A node's event loop and text readers have no priorities.
