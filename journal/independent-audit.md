# What the independent audit covers

## Problem

The audit passed without running three paths. Its replicas had 2,500 rows, and layouts start at 400,000. Its cluster had 5 nodes,
and aggregation starts at 32. It neither restored etcd nor damaged a file.

## Choices

The `large` scenario reuses the workload and the checker with 1.1 million IDs, so pruned answers meet the same concurrent writes
and faults. It reads `driftless_index_pairs_total`, because a run without layouts would pass just as well.

| Checking a search | Result |
|---|---|
| A matrix of all distances between texts | Not possible with 400,000 texts |
| A pass over all states for each search | About 17 processor minutes for the whole check of 45,500 searches |
| Exhaustive distances to the texts, then only the IDs with a text inside the limit | 79 s for those searches, on four shared cores |
| The same in four processes instead of four threads | 6 s for 55,481 searches of a small scenario; with threads that run's whole check took 90 s, on other cores |

To test the checker on real records, one hit was removed from each of 1,000 answers in three runs. It reported 996, 998 and 993.
It allows the omission of an ID whose write overlaps the search; the other 13 were not examined one by one.

## The violation that it found

At `fac6fd6`, the scenario that is now named `restores` ended with two shards blocked, with `--seed 5`. A partition left two replicas
in sync, bits were flipped in a pack of a third shard on one of them, and all processes were killed. That pack took every replica of
the node out of service, and the node kept its database because the two shards needed it. No answer was wrong, and no write was lost.

`15d58d2` lets such a pack fail only its own replica. The repeated runs had only four corrupt disks, so the fix was also checked on
a copy of the blocked cluster's disks: every replica was verified after 7.3 s, and the whole history passed. The case in which the
damaged shard itself needs that node remains; `docs/guarantees.md` lists it.

## Why `direct` and `restores` are separate

That scenario was then named `direct`. Restores of etcd and corrupt packs had been added to it, and had displaced some of its disk
faults, because a round that restores etcd loses no disk. `58516f8` gave `direct` its original faults back, and moved the mix that
found the violation to `restores`. At `7ca3e93`, `direct` had 25 empty or old disks in 300 s, and `restores` 22.

## The time that `large` needs for its check

With Debian's reference BLAS under NumPy, checking 44,449 searches of `large` took about 8 minutes on four cores, after the clients
had finished. The table above has 79 s for a similar count. Another BLAS library was not timed beside it.
