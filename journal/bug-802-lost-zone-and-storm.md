# Bug 802: slow searches after the loss of a zone, and in a storm

## Found by

The [full-size run](full-size-run-of-0.3.0.md#at-the-limits) of `8761ea18`.

## How it showed

A zone that was cut off gave a p99 of 1,380 ms for 2 s, and then 70 to 370 ms. As 30 shards began to drift, p99 was 282 ms. Both refused some searches.

## Method

Real processes: 48 nodes in three zones with 400 shards and 400,000 passages, one gateway at 500 searches/s, and proxies with a round trip of 3 to 7 ms, on ten cores of a Xeon. The zone got SIGSTOP.
The simulator: `simulate_latency contended-fleet --rate 6000`, which is new. Without a fault it has a p50 of 30 ms and a p99 of 80 ms, as the real cluster had before the cut. Its figures are means over seeds.

## Cause

**Neither reproduced 1,380 ms,** so that figure is explained only in part. Of the slowest searches' 750 ms, 245 were waits for a connection in the client.

### A lost zone

| When | What happens | Evidence |
|---|---|---|
| The first 50 ms | Open requests fail over. | Real p99 of 37 to 50 ms. The hedge budget suffices. |
| Until the eviction | Once both remaining replicas had refused a request, **searches preferred the lost one,** because it refused nothing. Retries also asked it before they asked a delayed replica again. | A unit test |
| At the eviction, after 1.5 s | All waiting writes raise their floors at once. Most groups then fence, which needs both remaining nodes. | Real p99 of 77 to 109 ms for 0.25 s, and 48 without writes |
| After a delay | **The retry budget stays empty.** Each refusal for a slow fence cost a retry, and the waiting searches then needed seconds of budget. Until then, no hedge is sent either. | In a unit test, a delay of 300 ms failed 276 of 500 searches at their deadline. |
| Throughout | Every search needs both remaining replicas of the floor shard. | Stopping one of them and four other nodes for 0.4 s gave a real p99 of 440 to 460 ms, before and after the fixes. |
| Throughout | The slowest group is near its capacity. Three replicas saturated at 11,000/s, so two would at 7,400. | Simulated p50 of 47 ms, and 69 with scans that cost a quarter more |

With scans that cost 110 µs a shard instead of 160, two seeds had a p99 of 136 and 90 ms. Without the fences of raised floors they had 125 and 83, with free reads of the floors 114 and 123, with neither 72 and 113, and without a fault 67 and 77.

### The onset of a storm

The injection copies a weight table, which takes 0.09 core-seconds a replica. The product's diagnosis then takes 0.3, at a low priority. With 90 replicas on the eight cores of all searches, the first second had a p99 of
450 to 570 ms, even without the copy. With the diagnoses on other cores, it had 58 ms, and 120 to 150 in the noisier runs below. So the earlier measurements on one machine showed mostly their own contention. A node of the full size has one such replica.

The rest is the product's. Replicas notice a drift at different times, so a shard has two replicas, then one, and then none that the routes know of. Each stage costs further requests, which visit the group's shared layouts
again, and the last replica cannot be hedged. In the simulator, that raises p99 from 68 to about 115 ms for the first second.

### The return

A shard with one repaired replica got a request of its own, paced like a retry, and was left out once that was 35 ms late. On contended hosts that is common, so answers stayed partial until a second replica was done.

## Fix

| Change | Measurement | Before | After | Verdict |
|---|---|---|---|---|
| A retry after a delay is free if its replica accepts requests again, and skips a node that is down | The unit test's failed searches | 276 | 0 | Kept |
| | Lost zone, 12 seeds: refused | 1.5% | 0.6% | |
| Refusals steer no search to a stalled node | The unit test's queries to the lost node | 18 of 20 | 0 | Kept |
| Batches of a wide cluster share a read of the floors | Storm's first second, 12 seeds: p99 | 115 ms | 103 ms | Kept. It saves about 40% of the reads, by calculation. |
| | Lost zone, nine seeds: p99, and refused | 154 ms, 1.2% | 148 ms, 1.9% | No clear gain |
| A shard with two replicas joins its group's request | 30 such shards, three seeds: p99 | 120, 113, 74 ms | 106, 94, 71 ms | Kept |
| A returning shard leaves with the first requests | 30 such shards, three seeds: p99 | 137, 145, 90 ms | 111, 112, 80 ms | Kept |
| A search that can be full waits longer for it | The same: partial answers, with twice the peak latency as the limit | 36, 21, 28% | 11, 3, 9% | Kept, with three times |
| A gateway trusts three fresh refusals for drift | Storm's first second, 12 seeds: p99 | 103 ms | 98 ms | Dropped: the random fault tests got a tenth of their full answers. |
| A group avoids a shard's last accepting replica | The same, four seeds | 116 ms | 120 ms | Dropped |
| Routes every 5 ms | The same, three seeds | 122 ms | 100 ms | Not built: 40 times the heartbeats |
| Retries without pacing | The same, three seeds | 122 ms | 128 ms | Dropped |
| Other weights of the latency estimate, a random factor in it, hedge budgets of 1.5% and 12% | Lost zone, six seeds: p99 | 141 ms | 134 to 157 ms | All within the noise |

All kept changes together:

| Simulated fault, 8 or 12 seeds | p99 before, ms | After | Partial and refused before | After |
|---|---|---|---|---|
| None | 80 | 81 | 0 | 0 |
| `lost-zone` | 143 | 154 | 0, 2.1% | 0, 1.0% |
| `storm`, its first second | 118 | 105 | Refused: 0 | 0.6% |
| `return` of three shards | 96 | 131 | 27%, 0 | 8.6%, 0.1% |
| `return` of 30 shards | 132 | 183 | 64%, 0.2% | 22%, 3.5% |

The seeds' p99 differ by a factor of two, and single seeds dominate the refusals. The fault `return` overstates the scans, because a real returning shard has a layout of its own.

**The real processes showed no gain.** Their 48 nodes had five cores, which each event saturated, on a machine with a load average of 100. Three runs of `5d2ed56e` alternated with the final build. None of 480 checked answers was wrong.

| p99 in ms | Before | After | Refused in all runs, before and after |
|---|---|---|---|
| The first 5 s of a lost zone | 76, 104, 111 | 98, 106, 106 | 0, 0 |
| The first 5 s of a storm, with the diagnoses on other cores | 136, 100, 129 | 150, 115, 131 | 0, 9 |
| The rest of that storm | 95, 171, 104 | 127, 101, 92 | 50, 17 |

## Cost

While the last shards return, contended hosts give fewer partial answers, but slower ones. In a wide cluster, a read of the floors leaves up to one round trip later.

## What stands in the way

**The target of 50 ms is missed on contended hosts, with or without a fault.** With two replicas, a stall of a floor node or of a fence's peer has no hedge. A replica could answer below its floor if the floor named
the evicted incarnation, which changes the stored floors. A cluster that must survive a zone at its objective needs half as much capacity again.

## Tests

`CoordinatorTest` has four new cases for returning shards and delays, and `FloorCheckTest` and `ReplicaChoiceTest` one each. The seeded simulator runs the production `FloorCheck`.
