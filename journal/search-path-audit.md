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

## Second audit: the speed work from `1000351` to `db97112`

A reader who wrote none of these changes looked for a wrong answer, a leak through a wall, a byte that erasure misses, and starvation.
The runs used a shared 32-core virtual machine with Linux 7.3, so their times show only a direction.

### Windows

| Window | Why it holds |
|---|---|
| A late threshold arrives in the middle of a scan, or of a phrase search's probes. | The node is exact up to the threshold's last value, and drops the hits beyond it. The round records the threshold, and repeats if fewer than k hits precede it. Collapsed searches get none. |
| A filter plan changes after rows have been offered. | The scan restarts with an empty hit set. Unflushed rows come last, so a restart loses none. |
| A negated condition is inverted into the other bins, or meets a list of duplicates. | Rows without the field have a bin, and a list's slot survives every negation. |
| A batch appends its attribute table before its rows, and `put_rows` can release the lock for a merge. | That merge runs only when the segment is full, which is after the batch's last row. A merge elsewhere in that loop would let a compaction shift rows against their attributes. |
| The posting merger matches terms by their hash. | The hash is a bijection of 32 bits. |
| A crash falls between the zeroing of replaced vectors, the append and the write of the slots. | The next start clears every byte that no slot covers. Deferred holes cover only bytes that are zero already. |
| Records move between levels unread, and IDs use universal compaction. | Erasure's manual compaction still rewrites the last level, as the run below confirms. |
| A repair worker of the idle class creates the shared pool of background helpers, which would inherit that class. | I suspected this wrongly: a work unit is too small to be divided. |

### Findings

**Starved workers of the idle class held up a restore** (`66137f8`, fixed in `3dff915`). The thread at nice 10 took over their work, but each phase of a
layout waited for the steps that they had already taken. They now spin for 10 ms first, and take no step if that lasts over 300 ms. The test
restarted a replica of 300,000 passages on two cores, beside two spinning processes in the node's own scheduling group.

| Seconds until a full answer, alternating | Idle cores | Saturated cores |
|---|---|---|
| Without the check | 2, 2, 2 | 163, 90, 110 |
| With it | 1, 2, 1 | 19, 20, 19 |

My first attempt showed no starvation, because autogroups had put the spinning processes in another group. A worker that starts to starve within
a step still delays that one phase. No test in the suite covers this, since it would have to assert a time.

**Those workers also took the search path's locks without any heavy work**, on every wake-up of any worker. On saturated cores they were preempted 51 to 71
times in 30 s. They now sleep until a replica has heavy work, and skip the others. I found no effect on latency: the slowest search of three runs
took 26, 55 and 41 ms before, and 33, 20 and 45 ms after. During heavy work they still hold node-wide locks briefly, such as RocksDB's.

**The `thread` stage failed in three programs** (fixed in `2403606`). All reports were about RocksDB's own threads, whose locks the sanitizer
cannot see. One was an unlock in a tail call. Four had lost the stack that the suppression matches: with `history_size` 0 to 3, nine of nine short runs
reported them, and with 7 none of three. One was in GoogleTest's copy of a template, which RocksDB had called. It occurred once, so its fix is unconfirmed.

The tests' reference index told 7 from "7" in a group, unlike the product and its specification. No earlier test had mixed the two.

### Runs

| Run | Commit | Result |
|---|---|---|
| Vectors of 40,000 pairs of irregular texts, with a fitted and two seeded models on three kernels, and their re-ranking scores. Attributes of 1.2 million metadata objects. | `52721e7` against `1000351` | Identical |
| `RandomHistoryTest`: mixed types, lists, missing fields, deny lists, cursors, groups, late limits and old snapshots | `52721e7`; `2403606` | 300 and 600 histories were exact. It detects each of three defects that I inserted into the bins, the masks and the restart. |
| The same with batches of up to 20,000 rows, and maintenance beside the searches | `52721e7` | 95 histories were exact. |
| 1.5 million passages stored by `6ae5135`, 2 million more, two drifts, a SIGKILL after the first, 7,000 deletes and an erasure | `ecf8e3f` | No table had a deleted ID or metadata value. The vector files had one slot for each live passage, and only zeros elsewhere. |
| All 11 fuzzers for 60 s, with a new one for attributes, and compressed scan replies | `ecf8e3f` | No failure. `storage_fuzzer` ran only 2,270 inputs. |
| 20,000 replication seeds | `ecf8e3f` | No failure |
| `run_fault_test.py` for 200 s, with aggregators, 12 shards and 9 nodes | `ecf8e3f` | No violation in 157,049 full answers, 18,863 partial ones and 25,006 writes, under 79 faults. 7,394 searches failed. |
| The same for 30 s, with a count of late thresholds | `ecf8e3f` | No violation. The nodes received 3,456. |
| ThreadSanitizer, all 24 unit test programs | `ecf8e3f` | 21 passed. The other three had only the reports above, and passed with the change of `2403606`. |
| ThreadSanitizer, the 15 smoke tests, with that change's options | `ecf8e3f` | All passed. |

Power loss was not tested. The erasure run killed a process, which loses no write.
