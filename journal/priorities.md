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
| Admission | A second `AdmissionControl` that starts low, behind a queue of 1,024. A tool with hundreds of connections then waits, and gets no 429. |
| The gateway's cores | Threads at nice 10 for the check of the winners, which is half of a search's time |

Not built: a batch limit that follows the interactive latency. Expensive interactive searches would push it to its minimum, although no batch search delays them.

## Results

`bench/scaling/priorities.sh` with interactive traffic at 30% of the capacity, on a very busy Xeon virtual machine. One node on one core, the gateway on two, and both clients on two. Each row is one run of 5 s, without checked answers.

| Passages | Capacity/s | Interactive p50, ms | p99 | Refused | Batch, share of the rest |
|---|---|---|---|---|---|
| 2.5 million; the node is the limit | 2,780 | 5.6 | 19 | None | 78% |
| 300,000; the gateway is saturated too | 4,730 | 9.7 | 55 | None | 66% |
| The same, with one thread for each client | 4,700 | 11 | 37 | None | 65% |

**The batch's share misses its target.** The capacity is measured under overload, where batches are large, and interactive searches come in small ones that cost more. That was not measured apart. On the saturated
gateway, refusing 7,200 searches a second took about 0.8 of its two cores, estimated from the threads' times. Parsing the JSON is only a part of that, so refusing earlier would not close the gap.

## Left

Searches with phrases wait for the same text workers at either priority. A node's event loop and text readers have no priorities.
