# Audit of the search path and the cell index

## Question

The search path now guesses (a probe's threshold, a reduced k), and the cell index skips rows by bounds. Do P2, P3 and P4 still hold? The
auditor wrote none of this code. No wrong answer was found.

## Reading

| Window | Why it is closed |
|---|---|
| A probe sees a passage that is then deleted, or runs on a drifted node | A round records the position up to which every reply is complete. A merge that ends beyond it, or has fewer than k hits, is repeated. |
| Ties at a threshold | The index gets only the distance, inclusively. The node then removes the hits after the threshold's ID. |
| Reduced k, also in a retry | A reply of k hits lowers the same position to its last hit. |
| A hedge that overlaps an earlier reply | A list replaces others only if it serves all their shards. |
| A drifted gateway | A query is confirmed only by a node's reply for the same vector. Otherwise the gateway asks a witness before it answers. |
| A drifted tokenizer in a phrase's terms | The node computes them on the witness path. |
| Cone bounds | Row cosines are rounded down by over 3e-5, the query's cosine is raised by 1e-4, and the bound by 2. That exceeds the float error. |
| Seeding, and the restart with a slot filter | Both keep only the limit, which k visible rows have reached, and offer every row again. |
| A merge beside deletes | A layout is published only with or after the deletes that it has left out. |
| A filter's sampled share of zero | The sample starts at half a row, so only an exact count ends a search early. |

The fence and an upgrade's switch were read too, but were tested only by the simulator and the random faults below.

## Runs

All ran on one 32-core machine with a load average of 20 to 170, so they give counts and no timings.

| Run | Result |
|---|---|
| `tests/search/test_search_during_writes.py`, written for this audit: the best hits lie on two shards and are written and deleted in a loop, beside rewrites, pauses and drifts of a gateway and a replica. Searches page, collapse, filter and have phrases. | Exact, directly and through aggregators, before and after the filter plan was rewritten |
| The same with 150,000 passages through aggregators, before that rewrite | Over 84,000 full answers, 1,350 of them after a repeated scan; none wrong |
| `tests/run_fault_test.py`, 200 s, 12 shards on 9 nodes, with probes and aggregators, seed 101 | 76,276 full and 3,528 partial answers, 2 upgrades, no violation |
| The same on the final source, with probes alone, seed 102 | 33,403 full and 10,870 partial answers, 2 upgrades, no violation |
| 20,000 replication seeds | No failure |
| Ten fuzzers for 60 s each. Those for phrases, scan messages and vector files are new. | One finding, below. The storage fuzzer ran only 491 inputs. |

The aimed test checks that no stable passage is missing, repeated or out of order. It does not check whether a volatile one should have been
visible; the fault test checks that.

## Findings

- **A gateway with two threads used freed memory as it stopped.** Its second loop accepted connections for the first, which was destroyed
  earlier. AddressSanitizer found it in the gateway's unit tests.
- **A corrupt time in a scan reply overflowed.** Such a reply is now rejected.
- **Searches were refused after document loads.** See below.

## Refusals after a load

Beside a closed loop of document writes, only 75% to 98% of the searches had been answered in full. The others were 429s; none was partial.
The cause needs a pause in the searches, which the benchmark makes between its runs:

1. An index that is written and not searched defers its flush, up to 262,144 rows.
2. When searches resume, each decodes those rows, exceeds its allowance, and waits in the expensive lane.
3. The slow scans lower the background budget to 5% of the cores, which throttles the flush that would make them fast.

The reproduction has 200,000 passages in 4 shards. It rewrites a document of about 17,500 passages for 4 s, and then adds 327 searches in 3 s. The
builds of each row ran at the same time.

| Change | Refused without it | Refused with it |
|---|---|---|
| The first search ends the deferral, not the end of a 700 ms window | 105, 214, 163 | 155, 237, 127 |
| That, and a replica with an overdue flush raises the budget's floor as an unverified one does | 0, 190, 167, 82, 189 | 0, 75, 12, 72, 20 |

The first change was a wrong guess at the cause, and gains nothing measurable by itself. With searches that never paused, six runs had no refusal
even before these changes.

Refusals remain until the backlog is flushed. A replica that no gateway has chosen also defers its flush during a load, so a failover to it should
have the same effect; that was not measured. Two options were not built. A smaller deferred flush would leave more layouts to merge after a load.
Not charging unflushed rows to a search's allowance would let such searches occupy every scan thread.

## Sanitizers

Under AddressSanitizer and UndefinedBehaviorSanitizer, every unit test and the smoke tests passed after the fix above. Under ThreadSanitizer, the
unit tests of the index, the search and the node passed. The gateway's were stopped for lack of time after 68 of 74, without a report. They need
one suppression, because Asio releases a shared executor with a fence.
