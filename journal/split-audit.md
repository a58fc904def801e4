# An independent check of splits, handovers and shared layouts

**By** a tester who wrote none of that code (a model).

## Problem

Only their authors had tested online splits, the handover at SIGTERM, the eviction of slow nodes and shared layouts. The audit's checkers assumed a fixed shard count.

## Method

The promises are those of [guarantees.md](../docs/guarantees.md). The checkers now accept any shard that has held a passage's key, and require that an excluded
shard belongs to the map that the reply's `total` implies. The scenario `splits` requests a split up to a second before each fault, and also exports the auxiliary shards. Then each
step of [the protocol](../docs/internals/splits.md) was read for a schedule that breaks it.

## Findings

| Find | Promise | Found by | Fix |
|---|---|---|---|
| A gateway had surveyed a shard for a delete by filter, and was paused. The shard split, and the client cancelled the delete and wrote 40 passages. The gateway then sent its start to both children, of which only one had the cancellation. It replied 409, and had deleted 17 of the 40. | P6, P7 | Reading | `177f0c5c` |
| The export of a child that was still being copied answered 200, with none or a part of its passages. No command requests that. | P4 | Reading, and the audit | `bab1fc80` |
| The manual did not say that a sealed shard's writes need a controller. | | Reading | Two rows in `guarantees.md` |

`tests/cluster/test_split_schedules.py` has a test for each of the first two, which failed before its fix.

## Schedules that found nothing

- Two of three nodes are declared lost during the copy, and after the switch. All three are drained during a split.
- etcd is restored to before a split, while the children's nodes are away or empty, and other nodes know the map.
- Clusters of all four releases are migrated and then split. Only that of 0.2.0 remains as a test.
- Run once, and not kept: clusters with one and two replicas, damaged text packs on two of a parent's three replicas, 25 runs of `restore --only-missing` during 23 splits, and full restores into a splitting cluster.

The shared vote of a move was read for quorums that do not intersect, and none was found. No test holds a shard in its seal while the controllers are away. One attempt missed that window.

## Random faults

The machine's load average was 100 to 155 on 32 cores, and two audits shared four cores.

| Build | Audit, scenario, seed | Checked | Violations |
|---|---|---|---|
| `cd371a94` | Main, `splits`, 1 | 95,275 requests, 15 splits | Exports of children that were being copied |
| | Main, `splits`, 2 | 152,609 requests, 15 splits, 11 times SIGTERM | The same |
| | Documents, `splits`, 1 and 3 | 246,086 observations of documents, 83 backups, 4 erasures | 0 |
| | Walls, `splits`, 1 | 186 changes of walls | 0 |
| | Main, `handovers`, 1 | 145,720 requests, 13 times SIGTERM, 3 slow nodes, 4 drains, 15 drifts | 0 |
| `f66269a3`, with both fixes | Main, `zones`, 5 | 104,749 requests | 0 |
| | Main, `splits`, 3 | 26,330 requests, 2 splits | No wrong answer, but a split did not finish within 120 s, and three client processes timed out |
| | The same, alone on its cores | 169,788 requests, 19 splits | 0 |
| `6c713c4e` | Main, `handovers` changed to 700,000 IDs on 6 shards and 4 nodes with splits, 7 | 126,871 requests, 4 splits, 4 times SIGTERM, 4 drifts | 0 |
| `0f780f21`, at a load average of 50 to 75 | Documents, `splits`, 12 | 60,145 observations of documents, 7 splits | 0 |
| | Walls, `splits`, 13 | 110 changes of walls, 27 splits | 0 |
| | Main, `splits`, 11 | 63,057 requests, without the final read of all passages | No wrong answer, but a split did not finish within 120 s, and four client processes timed out |

The runs of `splits` with seed 1 had no SIGTERM, suspensions or search sample. No run had over 700,000 passages, so the largest merges of layouts remain unchecked under faults.

## A full queue of changes by filter

In the first run that failed, the load average was about 150, and clients gave up most puts. The audit's clients give up a delete by filter within 4 s, and
send it again without an idempotency key, so each attempt starts another change. A shard takes one log round trip for each. With a change always running, the seal never got its turn, and the split finished
within seconds of the clients' end.

The repetition passed, but had the same congestion at its end: eight clients got no delete through for about a minute, 20 s of it without any fault. The gateways' audit logs show the limit of 32 running
changes. All eight succeeded 0.4 s after the load stopped. That the first run had the same cause is inferred from its timeline.

The run on `0f780f21` failed in the same way at a lower load, and its audit logs show that limit too. No delete by filter succeeded for about 90 s, and half of the puts were given up. In both failed runs
a split waited meanwhile. Whether its copy adds to the congestion was not measured.

Both effects were then reproduced in `tests/api/test_slow_commits.py`, where each sync takes 200 ms, and fixed.

| Change | Test | Before | After |
|---|---|---|---|
| The primary proposes the steps of all running changes without waiting for each commit | 32 concurrent updates, with a timeout of 16 commits | Timeouts | All succeed |
| A shard whose seal is requested refuses new starts | A split beside 12 clients that repeat updates | No seal in 60 s, also with the first change alone | It finishes, and no update fails |

One step that finishes several changes was the other candidate. It needs a new kind of log entry, and helps only changes without matches. The pipeline changes no format, because the applier
already checks each step. The main audit's `splits` with seed 11, which had failed, then passed
on three cores at a load average of about 100: 157,911 requests in 240 s, 25 requested splits, and no violation.

## 400 to 800 shards under kills

`test_400_shards_split_while_processes_are_killed` ran before and after those two changes, on three cores of a busy machine. The checker found no violation, and no answer was partial.

| Run | Load average | Seconds | Kills of nodes, gateways, active controllers | Full answers | Failed searches | Acknowledged and unknown writes | Slowest write, s |
|---|---|---|---|---|---|---|---|
| Before, beside other tests | 135 | 773 | 59, 22, 17 | 27,578 | 550 | 11,858, 12 | 8.6 |
| After | 60 to 95 | 554 | 54, 20, 15 | 23,764 | 274 | 12,150, 5 | 4.3 |

The second run logged every failed response. Each was the 503 of a gateway without a key lease, as after a start: 41 of the searches. The other 233 got no response, as from a killed gateway.
The twelve slowest single writes followed the kill of a node.

## What a kill adds to a write

The slowest write of a continuous writer, in six attempts each, on a shard of 100 passages. The kill followed the first status that showed the seal or a later stage.

| Event | Seconds |
|---|---|
| A split | 0.07 to 0.13 |
| The primary is killed, without a split | 1.53 to 1.61 |
| The primary is killed in a split | 1.60 to 1.69 |
| The active controller is killed in a split | 2.05 once. In five attempts the children opened first. |

So a split adds about 0.1 s to a failover. The target of 1 s is missed by the failure timeout of 1.5 s, and by the controller's lease of 2 s. Meeting it needs faster failure detection for every write,
or a cutover that needs no controller. The earlier 3.7 s was not reproduced.
