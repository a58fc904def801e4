# Bug 204: an update of half the passages exceeded a node's memory and disk

## Found by

An independent tester (a model).

## How it showed

One update by filter took 2.6 times the steady memory, and 1.48 times the disk.

## Cause

Beside the cause of [bug 201](bug-201-partial-drift-memory.md), a profile with 4 million passages showed about 800 MB that do not grow with the node. They are
text blocks (113 MB), word segment builds (86), posting workspaces (50 to 90), pack compressors (58), step planning (46), memtables, and about 280 MB of freed pages that jemalloc kept.
The disk's peak is about 2 GB of RocksDB's backlog, which follows the rate of writes and not the size of the node either.

## Fix

| Step, each on top of the one before | Peak, as a multiple of the steady memory |
|---|---|
| 0.3.0, after a restart and with the profiler | 2.98 |
| The budget of bug 201 | 2.37 |
| jemalloc's `dirty_decay_ms` at 1,000 instead of 10,000 | 2.23 |
| Instead of that option, a purge of dirty pages beyond a sixteenth of the memory. No compaction during bulk writes, smaller batches in builds, and one step a second during a rebuild. | 2.05 |
| A budget of 1.5 times the live rows for merges during bulk updates | 1.97 |

These are single runs with 4 million passages. Two further runs of the last took 1.98 and 2.09, so the margin to 2.11 is thin at this size, where the fixed buffers are
three quarters of the steady memory. The peak is at the update's end. A delete of half the passages took 1.83.

I rejected the shorter decay because it also changes the allocator under searches. The purge does nothing below 700 MB of dirty pages on a node of the sizing.

I rejected changing a few shards at a time. It would shrink the buffers only with one replica, because a node also applies the steps of other primaries.

For the disk, a shard takes one large step a second once less than six reserves (at most 3 GiB) are free, and an update waits while its shard's disks are [full](bug-202-rebuild-fills-disks.md).
With ample space it still uses the backlog: the peak was 2.0 GB above the steady 1.5 GB, and with 12 million passages 1.9 GB above 4.4 GB.

The primary throttles by its own state. A secondary with less room than its primary is protected only by its budget.

[limits-on-full-nodes.md](limits-on-full-nodes.md) has an update and a delete on nodes of 65 million passages.

## Cost

The update took 36 s, against 43 s with the profiler. The node was idle 51 s later, against 36 s, because its compaction now follows the update. A throttled shard changes about 700 passages a second.

The purge may slow the load of a small node. Three alternating loads of 1.5 million passages on contended cores took 96, 82 and 85 core-seconds of the node, against 79, 85 and 83 under 0.3.0.

## Tests

`LayoutMemoryTest` covers the budget. No test in the suite is large enough for the throttle, which only the tester's script exercises.

`python3 -m bench.events.interference --operation update --count 1000000` prints a node's memory before the update and at its peak: 364 and 812 MiB in one run. It sets no memory limit, so it shows the growth and not the approach to a limit.
