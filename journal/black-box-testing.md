# Checking the promises from outside

The cluster tests were written from the interface and the docs, without reading `src/`.

## Checking a history

Every answer of a 30-minute run has to be checked, while writes race and some have an unknown outcome.

| Option | Verdict |
|---|---|
| Stop the writes, then compare with an exhaustive scan | Misses whatever is wrong only during a fault. Kept as a last step of some tests. |
| Search for a linearization of the whole history | Not built: exponential, and stricter than the promise, which judges overlapping writes per ID. |
| A visibility interval for each write, from versions and real time | Chosen. Distances are computed once for each distinct query, and only the rows before an answer's last hit are examined. |

A write of unknown outcome stays possible for ever, and would excuse its ID's absence from every later answer. So four
in five writes are retried with their idempotency key, which also tests deduplication, and a final get bounds the rest.

Checking 495,510 answers took 149 s on a busy machine. The 1.36 million of the long run took 15 minutes at a load
average of 50 to 100, with OpenBLAS threads spinning; they are now limited to one.

## Partitions

A proxy for each link needs a different peer address in every process, and puts Python on the data path. One network
namespace for each process needs neither: the test is the router, and drops packets with `ip rule ... blackhole`, in one
direction or both. A user namespace makes that unprivileged, and allows a tmpfs for each node, which is shrunk to
produce a real ENOSPC. A tmpfs says nothing about fsync; only power loss on separate machines does.

## Runs

None had a violation. Answers are full and partial ones, all checked.

| Seed | Commit | Setting | Answers | Faults |
|---|---|---|---|---|
| 2 | 8b18d33 | 10 minutes; no full disks, drains or upgrades | 495,510 | 203 |
| 3 | 4195312 | As seed 2, with a step every 0.4 s, a 500 ms failure timeout and a 1 MiB log | 122,196 | 358 |
| 5 | d82dc38 | Like seed 3, with 5 replicas | 92,818 | 256 |
| 6 | e3b7b01 | All faults; rebuild after 1 s | 78,996 | 255 |
| 7 | b4b357a | All faults, under AddressSanitizer and UndefinedBehaviorSanitizer | 43,809 | 196 |
| 8 | 28ae209 | All faults; 90,000 passages, aggregation tier | 49,368 | 106 |
| 11 | e3b7b01 | The defaults: 30 minutes, all faults | 1,363,403 | 571 |
| 12 | 96eecbf | The defaults, for 16 minutes, after the harness fix below | 820,111 | 341 |
| 1 | 7ca3e93 | The defaults: 30 minutes, all faults | 1,501,211 | 646 |

Seed 11 had 1,048,794 full answers and 125,181 acknowledged writes, and recovered within 8.2 s after each of its 50
rounds, including a fixed wait of 3 s.

On three machines (8b18d33), seven simultaneous power losses under 300 write requests a second
lost none of 51,651 acknowledged writes, and 60,723 answers were exact.

## Can the checks fail?

- `test_checker.py` builds a history for each kind of violation.
- Rolling back every disk of a real cluster, etcd's too, gives `lost_write`, `stale_get`, `stale_hit` and `missing_hit`.
- With the nodes' fsync calls replaced by no-ops, the cluster did not come back after one power loss: the node whose log
  was read had lost its `cluster-id` file. That shows that the power loss drops unsynced data, not that a lost write
  would have been reported.

## Findings

| Finding | Fixed by |
|---|---|
| A node that started on a full disk aborted in a RocksDB assertion, and stayed down. | fae2f2d |
| A node with a damaged `cluster-id` file exited, although it recovers from an empty disk. | 28ae209 |
| No cluster test reached the pruned search, which starts at 400,000 rows. | `test_large_shard.py` |
| The harness took an empty `/proc/PID/cmdline` for an exit, and restarted etcd while its port was still bound (seed 12). | 96eecbf |
