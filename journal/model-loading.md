# Models on a busy process

## Problem

An upgrade had a p99 of 210 ms in its first 5 s, and a backup 75 ms. Their control, without any event, had 67 ms. That cluster's nodes had one core each, and its gateways shared two.

## Causes

The samples of `perf record`, by second and thread, showed the thread `drift-install` in every slow second. It has the priority of searches.

| Work | Processor time in each process |
|---|---|
| Every 10 s, it compared each model's file of 18 MB with the copy in memory. It read the file into a growing string, so most of the time went to page faults. | 50 ms for each model |
| At the start of an upgrade, it fetched, parsed and stored the model, and embedded its 10,000 anchors. | 300 to 400 ms |

Processes that start together also compare together. So the backup and the control had the same cause, and an upgrade doubled it.

## Options

| Option | Verdict |
|---|---|
| **Compare the file block by block** | Chosen |
| Compare it less often | Not needed. It would find a damaged file later. |
| A low priority for the whole thread | Not built. The first model of a start, and the reinstallation after a drift, are urgent. |
| **Load a further model at [idle priority](idle-class.md)** | Chosen. Only the upgrade waits for it. |

## Measurements

Each figure is the worst p99 of 5 s in ms, from one run of `bench/events` on a busy Xeon. Nodes had one core each, and the two changes were not measured separately. None of 130 checked answers was wrong.

| Cluster | Build | No event | Backup | An upgrade's first 5 s | Its other windows |
|---|---|---|---|---|---|
| 2.4 million passages, 1,200 searches/s | Before, under `perf` | 12 | 51 | 170 | Up to 109 |
| The same | After | | 12 | 21 | Up to 24 |
| 1 million passages, 2,062 searches/s, which is 60% of the capacity | After | 17 | 12 | **63** | Up to 23, and 43 in the last |

The second row's upgrade returned to the first model. Every process loaded it anew, but the digests existed already.

The 63 ms were not profiled. In the earlier profile, the command, the controller and the transfer took another 0.5 core-seconds on the two cores of the gateways and the client. Each of those processes also has a scheduling
group of its own, so the idle class of one gateway does not yield to the other.

Applying an upgrade's digests takes another 15 µs a passage on each replica, nearly all in RocksDB's lookups and inserts. It runs at the priority of writes, and was not changed.
