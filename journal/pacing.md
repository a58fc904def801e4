# Pacing background work by the delay of searches

## Problem

Directly after a load into 400 shards on twelve nodes that share 22 cores, 6,000 searches/s had a p99 of 271 to 585 ms for 20 s. Nothing limited the rate of background work, which only had
[low priorities](repair-throttle.md#priorities-instead-of-the-budget). This is the part of bugs 802 and 803 that concerns loads and upgrades. An independent tester (a model) found it.

The **small cluster** below has 500,000 passages in 100 shards on three nodes and two gateways, on eight cores of a Xeon, with 5,000 searches/s. Other benchmarks ran on that machine's other cores.
The **large cluster** is that of `bench/scaling/one_machine.sh`, on a separate EPYC machine. The servers lacked `CAP_SYS_NICE` unless stated. No checked answer was wrong.

## Causes

1. **Autogroups explain a part.** Without pacing, the worst 2.5 s of the small cluster had 240, 268 and 192 ms, and the last 2.5 s of ten had 92, 26 and 192. With each node pinned to two cores, they had 145 and 145, and 20 and 43.
2. **Searches cost more until the work is done.** `passage-read` was busy because a shard of 5,000 passages has no full pack, and a node keeps only 128 MiB of texts in blocks. The rest were read from RocksDB,
   whose table of texts had no Bloom filter. A shard with any block got no tail pack until its second purge, 10 to 20 s later.
3. **The last rows had no layout.** Their flush began 0.7 to 1.4 s after the load, with the first searches, although the cores had been idle meanwhile.

## Mechanism

Every 20 ms, a node adds the mean wait of its searches for a scan thread to the lateness of its event loop. Above 1.5 ms, the budget of processor time falls, faster with each consecutive interval. Otherwise it rises by 2% of the cores.
Threads pay for their processor time between steps, where they hold no lock that a search or the log needs. [drift.md](../docs/drift.md#background-work) has the priorities and their minimums.

The [first budget](repair-throttle.md) aimed at the scans' latency, which depends on the shards' size, and it throttled the flushes of layouts. This one measures only waiting, and never pauses those flushes.
It takes the mean over the searches that arrive, so a node that the gateways avoid still sees the delay of its few. No node polls its peers.

| Option | Result |
|---|---|
| **Minimum of 25% for packs and merges** | Chosen. With 8%, and 2.5% for deferrable work, the large cluster still had 76 to 171 ms in its third window, against 33 to 54. The first had 152 to 168 against 185 to 226. With 100%, the small cluster's first second had 115 against 46 ms (one run). |
| **Minimum of 50% for repairs** | Chosen by arithmetic: a host that withholds cores keeps the delay high, and 25% would make a repair at full size take 37 s. Not measured. |
| `sched_yield()` at each pause | Worse: the worst second had 37 and 40 ms against 26 and 26. |
| Deleting the idle class | Not done. On pinned nodes it had 46 and 25 ms against 32 and 19 without it, so no gain showed. But gateways are not paced, and the start of an upgrade had 57 ms with it and 62 and 273 without. |
| Bulk writes that each wait until one deadline | They were admitted in bursts: up to 557 ms during a load of the small cluster at 4,000 searches/s, against 758 unpaced. |
| **Bulk writes spread evenly up to that deadline** | Chosen. Up to 293 and 415 ms after the first window, which had 535 and 88. One run each of two settings, so the gain is uncertain. |
| Pacing the gateways | Not built |

## Measurements

Each figure is the p99 of the answered searches in ms. The builds alternated.

| Small cluster, after the load | Four windows of 2.5 s, in three runs | Missed of 50,000 |
|---|---|---|
| Before | 213, 240, 141, 92; 268, 66, 29, 26; 75, 65, 108, 192 | 5,365; 1,668; 11,696 |
| Bloom filter, early tail packs and an early flush | 102, 51, 31, 27; 73, 33, 27, 36; 38, 32, 27, 21 | 564; 0; 0 |
| And pacing | 63, 23, 15, 20; 43, 23, 14, 20; 76, 29, 18, 14 | 0; 0; 0 |

The three changes of the second row were not measured separately, and that build also has faster word segments and packs.

| Large cluster | 0.3.0 | `f779541f` |
|---|---|---|
| The load without searches, s | 18.7, 19.8, 16.9 | 23.1, 19.7, 16.0 |
| Seconds 0 to 5 after it | 574, 231, 250 | 144, 103, 99 |
| 5 to 10 | 366, 99, 195 | 50, 38, 49 |
| 10 to 15 | 353, 51, 172 | 30, 25, 24 |
| 15 to 20 | 310, 11, 51 | 21, 27, 25 |
| Missed in 25 s, % | 4.0, 0.8, 2.7 | 0.2, 0, 0 |
| The background work ended after, s | 30, 19, 25 | 24, 26, 31 |
| The load beside 6,000 searches/s, s | 47, 43, 39 | 66, 65, 64 |
| Its worst 5 s | 738, 546, 691 | 415, 343, 271 |
| Missed meanwhile, % | 37, 22, 21 | 0.6, 0.8, 0.9 |

**A later series was worse.** `6a8cbf16`, on another such machine whose host withheld more, had 185 to 226, 162 to 197 and 33 to 54 ms in the first three windows, and missed 4% to 10% in 15 s. 0.3.0 was not run there.
The small cluster showed no regression between the two builds: its worst 2.5 s had 28, 54 and 24 ms before, and 30, 15 and 29 after.
The later build also builds no small word segments while large entries arrive. Its loads took 8.2, 7.7 and 8.1 s against 8.1, 8.8 and 8.3, which does not establish that change's gain.
[Later runs](tail-packs-during-load.md#was-there-a-regression) found that gain, and no regression. They did not reproduce the figures of the first 5 s.

The model upgrade of `bench/events` had these worst windows, one run each. It missed at most 0.05%, except for the 0.19% of the run with 625 ms.

| Searches/s | Before | Paced |
|---|---|---|
| 1,600 | 14, with the idle class; 56 s | 12; 52 s |
| 2,010 and 2,340 | 27, with the idle class; 62 s | 62; 79 s |
| 2,300 | 625; 69 s | 273 under `perf`; 71 s. With the idle class, 57; 77 s. |

In the last run, the median write took 320 to 390 ms in three windows, and one write of the first paced run took 1 s. We did not find out why.

## What stands in the way

- **The first 5 s after a load.** Searches alone take about 15 of the 22 cores while the texts are in RocksDB, and packing those takes 45 to 50 core-seconds. A lower minimum only prolongs that state.
  The texts would have to be packed during the load, or be cheaper to read from RocksDB. [They now are packed during it](tail-packs-during-load.md).
- **Searches during a load.** `load` keeps 128 MiB in flight, and a write has 10 s. So a node cannot slow it below about 50 MB/s without failing writes. The client would have to send less.
- **The start of an upgrade.** The controller and both gateways load the model on the two cores that they share with the client. Most of that time went to the kernel's clearing of new pages, and none of it is paced.

## Tests

`tests/unit/common/pacer_test.cpp` runs the budget in simulated time, and `tests/unit/node/bulk_admission_test.cpp` the admission.
