# Scheduling the scan

**Problem.** Searches joined the scan in cohorts, and were answered together. One cohort at a time was filtered and seeded. Hard searches
started a second pass over all codes, of about 90 core-ms, which everyone waited for. On the mixed profile the capacity was 443 searches/s,
where keywords and clauses reached 3,750. Nothing stopped at a deadline, and collapsing 200,000 tied texts delayed all other clients.

**Choice.** Each search is scheduled by itself. It has steps of its own, and a set of sectors to visit on one shared ring. A sector gives
each search 100 µs for its candidates; the rest goes to that search's backlog. Either all searches use the layouts, or none does.

## Options

| Option | Result |
|---|---|
| A second ring for expensive searches | Not built. One alone would pay a whole pass, 20 to 35 core-ms, instead of about 3 in the shared one. |
| Far queries take two rotations | Not built. They are a quarter of the traffic, so they would set the p99. |
| Charging measured time | Not built. Text reads and the event loop preempt the scan threads for milliseconds, which would make ordinary searches look expensive. |
| **Charging counted operations, with a token bucket for searches beyond an allowance** | Chosen. It is deterministic, so `scheduler_test.cpp` checks it on a simulated clock. |
| Four expensive searches at once, with a 20th of the time | They ended together, and their 4,000 texts occupied all reading threads. The p99 of ordinary searches rose by 54 to 97%. |
| Oldest expensive search first | Not built. One with a timeout of 60 s would block all others. The cheapest so far goes first. |
| A second, exhaustive pass for the far queries | Removed. It takes 36 vector operations per block and query with full panels, and the stages take 41 for off-topic queries, without reading 640 MB more. |
| Pausing between rotations, to leave the cores idle at low load | Not built. It adds latency exactly where the cores are not needed, and the repair budget can limit the scan threads when they are. |
| Scan threads at nice 10 | Mixed at 1,700/s through HTTP, p99: 63, 28 and 85 ms against 51, 42 and 53. No gain beyond the host's noise. |
| Skipping clusters before projecting the query | The boxes rule out only 6 to 20% of whole clusters, in a simulation with exact arithmetic. Only the later stages are skipped: see [scan-kernels.md](scan-kernels.md). |
| Layouts below 400,000 rows | One core, 16 in flight: 6,100 against 10,200 searches/s without at 60,000 rows, and 5,200 against 5,400 at 150,000. The limit stays. |

## Result

[docs/performance.md](../docs/performance.md) has the runs. The mixed capacity rose about fivefold. Keywords and clauses alone lost 5 to 18%.
At 3,000 of those a second, the scan cost about as much as before, and reading the now compressed texts 200 µs a search instead of 110. That
profile predates the faster decompression. The gateway's longer interval between batches may be a second cause, which was not isolated.

## What is left

The node does not know who sent a search. A client that sends many far queries with k = 10 stays within the allowance, and slows the others
as any load does.

Expensive searches get a 32nd of the threads whenever any other search is active, which from a few hundred searches a second is always. That is
about 12 searches a second with k = 1,000 on four cores, even if the others could spare more.

## Many small shards

Three alternating runs of `41f7d39` and `880b025` on an idle 32-core Zen 3 machine (AVX2 only), with mixed traffic:

| | `41f7d39` | `880b025` |
|---|---|---|
| One replica of 5 million passages, format 1: searches/s within 50 ms, in steps of 2 s | 49, 113, 60 | 959, 1,117, 867 |
| The same, keywords and clauses at k = 10 | 1,061, 1,117, 867 | 1,300, 1,854, 1,807 |
| 400 shards × 3 with 2 million passages, at 2,000/s: share of full answers | 70, 68, 70% | 63, 68, 64% |
| The same: p99 of the answered, ms | 294, 318, 252 | 841, 839, 840 |

840 ms is when a search gives up on a shard. The allowance depended only on rows, but a filter pays for lookups and buffered rows in every
shard. With 100 shards a node, ordinary conjunctions and walls counted as expensive, and starved. The allowance now grows by 0.2 ms a shard.
On two such nodes, the partial answers fell from 56 to 0 of 2,518 at 500 searches/s, and from 446 to 0 of 7,551 at 1,500/s.

After that fix (`21d8cda`), the same cluster on an idle 32-core Zen 5 machine, alternately, with one format 1 model and steps of 5 s:

| | `41f7d39` | `21d8cda` |
|---|---|---|
| Mixed at 2,000/s: p99 of the answered, ms | 422, 584, 501, with refusals | 32, 39, 67 |
| Mixed at 6,000/s: full answers/s | 1,581, 1,439, 1,834 | 4,426, 3,627, 2,600 |
| The same: p99 of the answered, ms | 957, 794, 902 | 146, 214, 398 |
| Keywords and clauses at 6,000/s: p99, ms | 31, 50, 36 | 34, 54, 53 |

One run with format 2, directly after its load, answered only 1,500 to 2,000/s. In a profile, testing the up to 128 buffered rows of each
shard against the filter took about 40% of the scan threads. Flushing that buffer sooner outside a load has not been tried.

## Expensive searches that starved

An expensive search waited until the gateway excluded its healthy shards. With the cheapest first, equal searches also advanced together, so
under overload all would miss their deadline. One now keeps its turn unless another has cost a quarter as much. The node refuses it at the query's
deadline, or halfway there if it has had no turn, and the gateway answers 429. Refusing at once was not built: a closed-loop client would retry
thousands of times a second.

The share is a tenth of the estimated spare time instead of a 32nd of the threads. The allowance rose to 1.5 ns a row, because filters that accept 2 to 3%
exceeded it. More than 375 hits are expensive on any node.

Isolation is missed. Beside 16 open expensive searches, in steps of 3 s, p99 went from 25 to 47 and from 30 to 40 ms at 3,000 searches/s, and from 17 to 23 ms
at 1,000. 25 to 49 expensive searches ended per second. The old share gave +36, −3 and +22% at 1,500/s, so the larger share may be the cause; they were
not alternated. A hit is also charged only for its work on the node, and not on the gateway's single core.

## Isolation on the final code

Beside 16 open expensive searches, the p99 of 3,000 ordinary searches/s rose by 51, 81 and 58%, against a target of 20%. A share of 0.04 instead
of 0.1 was tried while the host was too noisy to tell them apart, and it answers too few expensive searches for `scheduler_test.cpp`.
A reply of 1,000 hits also costs the gateway's only core about 7 ms, which the scan's budget does not count.

## Isolation with format 3

One node on four cores with 6 shards of a million passages, a gateway on two, and 2,500 ordinary searches/s. Beside 16 open expensive searches,
of which 60 to 70 ended per second, p99 went from 9.6, 7.2 and 7.0 ms to 14.5, 12.5 and 12.2 ms. That is 52 to 74% against a target of 20%.

Priorities were then set from outside, in two rounds of 3 s. p99 was 3.3 and 2.7 ms without expensive searches, and 10.0 and 7.9 with them.
With the threads that read texts at nice 10 it was 7.6 and 6.8, with the gateway's workers in the idle class 7.3 and 7.8, and with both 5.6 and 8.2.
None comes near the target, so none was built.

The expensive searches took about one core instead of a tenth of four. Their budget is charged only while an ordinary search is active, which
was always in format 2, and is now only part of the time. Charging it whenever one has been active lately was not built: a few searches a second
would then slow every expensive one severalfold on an idle node.
