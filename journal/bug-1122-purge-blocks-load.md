# Bug 1122: the purge of replaced passages blocks a load

Release 0.3.0 has the pauses and evictions too.

## Found by

An independent tester (a model) saw two pauses of about 15 s on a disk, and none on tmpfs. A model then reproduced such pauses while it measured [bug 1013](bug-1013-failure-during-load.md).

## How it showed

One shard is on three nodes with one thread each, which share seven cores and one disk of a busy machine. 64 clients keep writing batches of 1,000 passages with random IDs out of 100,000, about 25,000 passages a second.
From 20 to 30 s after the start, all writes of the shard pause, and healthy replicas are evicted.

| Build | Fault | Result |
|---|---|---|
| 0.4.0, three runs | A node was killed and restarted earlier | No large write succeeded for at least 12, 16 and 28 s. The primary was evicted. Large and small writes got 503s. |
| 0.4.0, one run of 52 s | None | One eviction, 14 large writes with a 503 and 35 with a 429. Small writes took up to 5.6 s. |
| 0.3.0, one run of 52 s | None | Two evictions and no error. Large writes took up to 9.1 s, and small ones 8.3 s. |

These runs do not decide whether 0.4.0 is worse. The contents were not compared afterwards.

## Cause

`TableShardStore::purge_until` holds `maintenance_mutex_` until it has purged all versions that one period of 10 s has superseded. It rewrites each affected record of the vector file, and punches a hole for it.
The apply thread needs that mutex in `limit_pack_backlog` once the unpacked texts have a backlog, which a load causes within seconds.
In one sample of the stacks during a pause, an apply thread of each node was in `TableShardStore::apply`. The one that was inspected waited for a mutex, and its node's purge was in `erase_vectors`.

## Fix

Purges and erasures exclude each other by a mutex of their own. A purge takes `maintenance_mutex_` only for the texts, and erases the vectors without it.
Releasing it between batches was not tried, since one batch can take seconds. These are two runs of 52 s for each build, without a fault, on a busy machine. The first pair ran side by side on one disk.

| Build | Evictions | Writes with a 503 | With a 429 | Slowest small write, s |
|---|---|---|---|---|
| Before | In both | 30; 0 | 35; 53 | 10.1; 5.1 |
| After | None | 0; 0 | 23; 0 | 5.9; 2.5 |

## Cost

A load is no longer held back by its purge, so replaced passages can stay on the disk for longer. That was not measured.

## Tests

`test_load_continues_while_a_purge_waits_for_the_disk`.

An independent tester (a model) then lost nothing in 1.9 million replaced lines with 22 kills and 5 erasures. An erasure still holds the mutex while it looks for unreferenced vectors:
it paused a load for 1.1 to 6.4 s in five runs on a busy machine, and four batches failed in another.
