# The idle class, with a way out

## Problem

At nice 10, a repair raised a node's p99 from 8 to between 24 and 32 ms, and in `SCHED_IDLE` to between 10 and 14 ([repair-throttle.md](repair-throttle.md#priorities-instead-of-the-budget)).
A search of the fleet waits for the slowest of 32 nodes, so it feels all of that. But the idle class had been removed, because on a saturated machine a starved worker held the allocator's lock
for over a second.

## Options

| Option | Verdict |
|---|---|
| An allocator arena for the idle workers | Not built. They also take RocksDB's mutex and those of the index. |
| Workers that sleep while scans run | Not built. A partition's build takes over 100 ms without a point at which to check. |
| Fewer workers than cores | Not built. It lengthens every repair, and a batch of searches still wakes a thread for each core. |
| **A monitor that moves a starved thread back to nice 10** | Chosen. It bounds the wait for any lock. |

The monitor reads each thread's processor clock every 30 ms. It need not tell a sleeping thread from a starved one: both return to nice 10, and enter the idle class again after a busy interval.
Short work therefore never enters it, and on a saturated node a thread stays at nice 10, with its tenth of a core.

Leaving the class needs a permission, so the process tries that once, on a thread of its own. Packing texts and compactions stay at nice 10, because a load that outruns them fills the disk.

## Measurements

A comparison on a busy machine showed nothing, because other processes' idle-class threads kept every core occupied: both variants had windows of 12 to 30 ms.
