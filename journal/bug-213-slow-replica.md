# Bug 213: a slow replica was never evicted

## Found by

An independent tester (a model).

## How it showed

A put took 405 ms with one disk whose syncs took 200 ms, and about 175 ms with one node that paused for 150 ms at a time. At [full size](where-the-time-goes.md), one group loaded at less than half of the others' speed,
because one node had lost 40% of its cores.

## Cause

A member was evicted only after seconds without any progress, or for [suspensions](slow-replica.md) of at least 200 ms.

## Fix

Each node reports its write pressure, from the duration of its log writes and the tasks of its apply threads. The controller treats a node as slow whose pressure is high while that of all its peers is low.
`mark_slow_members` evicts it only from the shards that keep a working majority. Suspensions count from 125 ms.

| Option, none of them built | Why not |
|---|---|
| The primary compares its members' lag | Under a load, the whole queue forms on the slowest node, even if that is only 5% slower. It would also evict a distant replica for good. |
| Comparing the members of each shard | A load into another shard would evict its healthy nodes from this one. |
| Ending the eviction when the peers get busy | They get busy because of the eviction, so it would flap. It ends 20 s after the node's own pressure. |

An evicted node may lag for a whole load, and its peers would keep 4 GiB of log for each of its shards. A primary with little free disk space now keeps only 256 MiB.

## Measurements

The tester's script, one run. The mean put took 5 ms without a fault, and also 5 ms from 12 s after the start of the pauses or of the slow disk.

A load of 1.5 million passages into 12 shards ran on three nodes of two cores, and two busy loops shared each core of one node. Other programs also used those cores, so the durations say little.

| Build | Load, s | Epochs |
|---|---|---|
| Before | 62, 190 | 40 and 59. The node was evicted as stalled, and admitted again. |
| The first version | 90 | 40. A second node became slow beside the evicted one, so neither could be spared. |
| No comparison beside a slow peer | 66 | 12, one for each shard |

Without the busy loops, the load took 53 s before and 54 s after. The latter run also evicted a node, half of whose cores went to other programs. Nine other loads without a fault evicted none.

A load of 85 million passages into four machines of six cores then evicted five healthy nodes as slow, in the three minutes of its large merges. Each returned within 20 to 70 s. During a load, the pressure
is therefore now a mean over a minute. Only the simulator has tested that, and the loads above predate it.

## Cost

It needs cluster version 2. A node that has recovered answers no searches for 20 s more. A new controller admits a slow node, and evicts it again after about 7 s. During a load, a slow node is evicted only after about 100 s.

Not evicted, on purpose: a node with less than twice the apply time of its peers, one with log writes of under 100 ms, and two slow nodes that share a shard. A node with more apply threads than loaded shards
has no queue, so there only its disk is compared.

## Tests

`tests/simulator/write_pressure_test.cpp` and `tests/cluster/test_slow_disk.py`.
