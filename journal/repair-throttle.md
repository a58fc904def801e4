# The background budget

## Problem

While a node repairs one replica and serves another at half its capacity, p99 has to stay within 50 ms and within 1.5
times its value without repair.

## Options

**No throttle** (`--no-repair-throttle`). Measured below: p99 rises 2.4 to 10 times.

**A fixed target for the queueing delay, 2 ms.** This was the first version. Reading the scan engine showed that it could
not work, and we replaced it without measuring it. Queries share passes, so the scan threads are mostly busy well
below capacity, and queries wait on a healthy node. How long depends on the shard's size and on the engine: when the circular
scan replaced rounds, the delay fell to about an eighth of a pass. A fixed target is either never met, which holds repair at
its floor, or too loose for small shards.

**Low thread priority.** Not built. The scan threads leave almost no idle time, so repair would starve, and a descheduled
worker can hold the index's lock or lead a RocksDB write group. Only the witnessing of backfills for other nodes, which takes
neither, runs at niceness 10.

**A target relative to the node's own delay** (chosen until `41f7d39`; see [the group's budget](#the-groups-budget)). The budget learns the mean delay while background work is at the floor,
and aims at 1.2 times that. Above the target it halves every 250 ms or faster; below, it rises by a tenth of the node per
second. While queries wait, it never exceeds twice the rate that is really used, so a repair starts near the floor.

## Measurements

`bench/repair/measure_throttle.py` at `41f7d39`: two shards of 5 million passages on one node with four cores, and a gateway with one. The
second shard is drifted. Runs of 10 s alternate between withholding its grant and letting it re-embed, so the serving work is
the same. The capacity was 5,956 searches a second, and the load 2,978 with 35 writes.

| Throttle | p99 without repair, ms | p99 with repair, ms | Ratio | Repaired a second | Unanswered |
|---|---|---|---|---|---|
| On | 23.0 | 28.7 | 1.25 | 54,453 | 0 |
| On | 23.2 | 30.3 | 1.30 | 55,713 | 0 |
| On | 24.3 | 28.5 | 1.17 | 46,529 | 0 |
| Off | 36.5 | 87.7 | 2.4 | 147,364 | 0 |
| Off | 28.8 | 279.3 | 9.7 | 123,598 | 1,214 |
| Off | 34.1 | 88.4 | 2.6 | 140,839 | 0 |

The "off" runs followed a restart on the same machine, and their p99 without repair is higher; we did not find out why. With the
throttle, a replica of 5 million takes about 100 s.

An earlier series on another machine ran at only 312 searches a second, because its capacity search came out at 625. That is the
plain scan's rate, so the index layouts were probably still missing then. Its p99 with repair was 41, 49 and 49 ms with the throttle (35, 34
and 59 without repair), and 181, 113 and 629 ms with it off.

## What the throttle did not cover

These three changes were measured together, in one run before and one after, so their separate gains are not known. An upgrade
of 5 million passages on three machines, under 1,000 searches a second, had a p99 of 120 to 226 ms in its 10-second windows, against
38 ms before it began. Afterwards it had 52 to 60 ms, and 116 ms at the switch, and took 116 s instead of 147 s. No answer was partial in either.

- **Backfill entries delayed the read fence.** Applying the log is not background work, and a search waits for every entry before
  it. Eight proposals of 1,024 digests were in flight. Now there are two of 256.
- **Missing layouts sustained themselves.** Without layouts, scans are several times slower, so queries wait, the budget stays
  at its floor, and the layouts come late. After a whole-shard repair under that load, p99 stayed between 80 and 148 ms for 40 s. Index
  maintenance is now charged a quarter of its time. A later run with one replica, on one machine and with a
  faster index, had 66 to 111 ms for 25 s. That is still above 50 ms, and the two runs differ in too much to credit the change.
- **The switch came before the layouts.** A replica now reports the target space as ready only when its maintenance has been idle for 2 s.

Upgrades still miss 50 ms on those machines.

## A pause charged as work

One round of the fault test took 119 s to verify every replica, where the others took 4 to 12 s. Answers stayed full. Two
nodes had been paused for 12 s while a wiped one was copying vectors from them. A donor charged the wall time of its read, and
12 s at the floor of 0.1 cores is 120 s without any background work on that node. The cause is inferred from this arithmetic,
and was not reproduced. The donor now charges processor time, and no charge exceeds 50 ms.

## The group's budget

Gateways route around a repairing node, so its own queueing delay hides the load on its peers. The budget now aims at a scan
latency of 20 ms, at the 95th percentile, on the slowest node that shares a shard. The p99 of searches was about 46 ms times
the ratio to that target. All figures below are for nodes with 8 virtual cores, shards of 5 million passages and mixed traffic.

- **The floor.** An excluded shard frees the cores that scanned it, so its repair always gets three quarters of that share.
- **Scan threads yield to the budget.** At 3,000 searches/s that gave repair 3.6 cores instead of 3.0, but did not shorten it
  (30.2 and 29.5 s), and p99 was 85 to 113 ms instead of 65 to 84. The floor was then the whole share. We lowered it and kept the
  yielding, without repeating this comparison.
- **Returning too early.** A replica without layouts accepts a sixteenth of its plain-scan capacity, or nothing.
- **The first replica to return** got all of its shard's searches: p99 was 205 ms for a second, and 273 were refused. With
  `ReturnLimiter`, the worst such second of three runs had 89 ms, and none was refused.
- **Freeing memory stalls a virtual machine.** An unrelated process that freed 1.4 GB raised p99 from 40 to 101 ms. We infer
  free page reporting from the 2 s period of the stalls. Retiring a space raised p99 to 343 ms and had 734 searches refused.
  With `GradualRelease`, that window had 32 ms and no refusal.
- **Remaining time.** The maximum of the replicas' estimates swung between 518 and 7,179 s in one upgrade, because replicas
  share a budget. The controller now extrapolates the total progress: 28, 19, 13 and 6 s when 20, 15, 10 and 5 s were left.

### Results

`bench/fleet --steps storm`, at about `61556cf`. Each row is one run. Healthy figures come from the end of the same run.

| Nodes | Drifted | Searches/s | Throttle | Full answers after, s | Worst p99 of 5 s, ms | Healthy p99, ms | Refused |
|---|---|---|---|---|---|---|---|
| 3 | 1 of 2 | 2,000 | on | 19.1 | 63 | 40 to 47 | 0 |
| 3 | 1 of 2 | 2,000 | on | 18.4 | 53 | 38 to 43 | 0 |
| 3 | 1 of 2 | 2,000 | on (plotted) | 19.7 | 55 | 39 to 48 | 0 |
| 3 | 1 of 2 | 2,000 | off (plotted) | 15.1 | 80 | 40 to 48 | 0 |
| 3 | 1 of 2 | 2,000 | off, before `ReturnLimiter` | 19.5 | 173 | 62 to 81 | 1,302 |
| 3 | 1 of 2 | 2,000 | off, before `ReturnLimiter` | 14.2 | 118 | 37 to 51 | 0 |
| 3 | 1 of 2 | 4,000 | on | 19.7 | 241 | 119 to 152 | 5% |
| 12 | 4 of 12 | 1,000 | on | 21.8 | 60 | 41 to 47 | 0 |
| 12 | 4 of 12 | 2,000 | on | 22.6 | 113 | 59 to 134 | 0 |
| 12 | 4 of 12 | 6,000 | on | 25.7 | 129 | 116 to 153 | 45% |

No healthy shard was excluded. `bench check` found no wrong answer among 2,000 from five of these runs. The target of 50 ms
is missed. At 4,000 and 6,000 searches/s, these machines are overloaded without any fault.

Pausing one of 12 nodes during the repair, at 1,000 searches/s, exposed a bug. After the two live replicas had refused, every
search waited 840 ms for the third, and 17,942 were refused. Since `ebe1e9b`, a gateway does not wait for a replica that is down
if the controller expects the shard's exclusion. The repetition, on three nodes, had full answers after 23.6 s, a worst p99 of
52 ms, and no refusal.

On three nodes at 1,000 searches/s, with no partial answer:

- A rolling restart took 22 to 24 s per node. The worst p99 of 5 s was 48 ms, and nothing was refused.
- While an upgrade built its space, p99 was 37 to 61 ms, and above 50 ms in 3 of 44 windows. The budget stayed near its floor,
  at about 25,000 passages/s. Without searches it was four times as fast, and limited by the threads that apply the log.

## On one quiet machine

Three 8-core nodes, the gateway and the client on 32 Zen 5 virtual cores; 2 shards of 5 million passages, format 2, mixed traffic.
Only the drifted shard was excluded. The run with 101 ms refused 686 searches, and had 73 ms after the repair too; the others refused none.
The last run had a window of 51 ms, 9 s after the repair.

| Storm at 4,000 searches/s | Injection, s | Full answers after, s | Worst p99 of 5 s, ms |
|---|---|---|---|
| `cc71baa` | 16.0 | 14.1 | 49 |
| With each peer's k planned from its share of all shards | 18.5, 21.0 | 15.1, 15.5 | 61, 71 |
| With k planned from the healthy shards | 17.9, 18.0 | 14.6, 14.8 | 87, 52 |
| And a busy replica waits for one peer's return | 19.4, 20.6 | 18.1, 15.0 | 101, 71 |
| **And for all peers, up to 2 s** | 15.5 | 15.3 | 43 |

- The worst second was the first replica's return. Refusing from 1.5 times the target latency instead of 2 did not help: only finished
  searches show an overload. With two replicas back, the third node still gives three cores to its repair.
- In the second row, the healthy shard held the whole top k, and by the plan's arithmetic every search with a large k was scanned twice.
- Reading texts in batches took the injection from about 17 to 13 µs a passage, half of which is the drifted embedder. It is bound by the
  3 to 4.5 cores that searches leave. Cheaper wrong codes would no longer be the fault that was asked for.
- GCC had turned Eigen's zeroed matrices into `calloc`, for which jemalloc discards pages. The TLB shootdowns of their faults were 5% of a
  repair, so the index is compiled with `-fno-builtin-malloc`. We did not profile it again.

At 3,000 searches/s, one run each; higher rates were not tried:

| Event | Worst p99 of 5 s, ms | Notes |
|---|---|---|
| A node paused 4 s into the repair | 42 | Full answers after 17.3 s |
| Rolling restart | 35 | 23 to 26 s a node, never partial |
| Upgrade to 32%; from 83% through the switch | 39; 36 | About 60,000 passages/s, never partial. The middle ran without searches. |

Pausing the cluster between those two parts made the controller start a new term. It then reported 2 s as remaining with 35 s left, because it
took the jump from zero to the first report for speed. It now starts from that report.

## Priorities instead of the budget

The budget is gone, with its controller, its polls of the peers, the limit on scan threads and every call that paced work. It aimed at a scan
latency that format 3 exceeds on a half-idle node, so it sat at its floor, where it also [throttled flushes](unflushed-rows.md). Format 3
leaves real idle time, which was the first objection to a low priority above. The second, priority inversion, decided the division below.

All runs had one node on four Zen 5 virtual cores, with 6 shards of 400,000 passages and mixed searches. Two shards drifted and were repaired
in a loop. Each figure is the p99 in ms of a step of 3 s. The host's speed changed between the groups, so compare only within one. The budget
itself was not run in this setup.

| Searches/s | Priority of the repair threads, alternating | p99 |
|---|---|---|
| 2,400, with a p99 of 8 before the drift | That of scans | 53, 46, 94 |
| | Nice 10 | 24, 27, 32 |
| | Nice 19 | 18, 26, 73 |
| | `SCHED_IDLE` | 10, 13, 14 |
| 2,400 | Nice 10 | 33, 33, 26 |
| | Nice 10 with time slices of 20 ms | 33, 41, 28 |
| | That, and slices of 0.5 ms for scans | 44, 37, 33 |
| | The same at nice 15 | 17, 28, 20 |
| 3,000, in alternating restarts | Nice 10 | 41, 55, 37; 41, 29, 34 |
| | **Heavy work in the idle class** | 26, 47, 37; 24, 20, 33 |
| | The same, but one thread at nice 10 always takes part | 44, 36, 28 |

In the last group the medians differ more than the tails: 9 to 15 ms against 6 to 10. An earlier pair of the first and the third variant
had 33 to 67 against 14 to 24 ms at 2,400 searches/s, and 108 to 119 against 13 to 14 ms at 3,600. So the gain is clear in direction, but not
in size, and a repair still delays searches.

I had expected nice 10 to leave scans nine tenths of a busy node. Under overload, they got a third of it. The likely cause is that the kernel finds
no idle core for a scan thread that wakes up, and queues it behind another. A core that runs only the idle class counts as idle.

The idle class for all background work was rejected. Under overload its p99 was 226 ms against 140, probably because a starved thread held a
lock. So it takes only large replicas that are not verified, and large merges, whose steps hold no lock. An unprivileged thread cannot leave
that class, so there are two sets of workers. A thread at nice 10 joins in when the idle ones have finished no step for 100 ms.

- Formats 1 and 2 leave no idle time, so their repair stays at nice 10. It was not measured again.
- A priority orders only the threads of one scheduling group. With autogroups, as `cluster up` gets them, one process's background work competes
  as an equal with another's searches.
- `ReturnLimiter` now reads the engine's queueing delay, which shows an overload at once, so it no longer polls the peers.

Priorities were not enough where processes share cores, so a budget has returned beside them: see [pacing.md](pacing.md).
