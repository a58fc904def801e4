# Named walls

## Problem

A wall was part of a key, and travelled as JSON with every request. A node parsed it each time, so 3,000 denied matters cost 15 times a plain search, and closing a
matter meant reissuing 9,000 secrets. Once any wall existed, every put first read its passage. The target was 1.2 times the cost without walls, with 9,000
principals, 20,000 walls and a change each second.

## Options for reads

Only the last was built. The figures of the others are estimates.

| Option | Why not |
|---|---|
| A bitmap of hidden rows for each principal | 9,000 times 8 MB on a node of 65 million rows, and each new `allow_only` changes all of them. |
| The caller's effective filter, cached on nodes by its hash | Each new `allow_only` invalidates 9,000 filters of 5,000 values. |
| A wall ID stored with each document | Each change needs a pass over the tables, in step with the lease. |
| A sorted tree of all intervals | Overlapping ranges make it quadratic, and a snapshot needs a persistent tree. |
| **One index from attributes to walls, asked for the rows that enter the top k** | It depends on neither the passages nor the callers. |

The index hashes the shared prefix of each interval, so loose spellings and ranges need no case of their own. Many walls with overlapping ranges and no equality share a
bucket, and are tested one by one.

## Decisions

**Walls are records of the key table.** The lease, the quorums, the recovery of etcd and the barrier all apply unchanged. Two things were proportional to the table, and
are not any more: finding a page, and rewriting the file `keys`. With 20,000 walls a change writes at most 128 KiB, beside a base of 3.2 MB.

**A reference has a digest, not a revision,** because a restored etcd can leave a table with a later record and without an earlier one. A node uses its own latest walls. Making
gateways keep the old state until all nodes have the new one would avoid the short wait on a node, but a gateway that resumes after a pause cannot tell whether the change is acknowledged.

**A shard asks, instead of the gateway reading first.** The check could also have moved to the primary, which would save the second round. It was not built, because a write would then wait
for the primary's walls, and its stored state lags its log, so the round is needed for races anyway.

**The filter keeps its usual meaning.** A key's `deny` compares loosely, but a wall that hid more than the same filter counts would surprise. `--any-spelling` is the loose form.

**`allow_only` admits administrators,** who could change the wall, and whose backups must be whole. A `deny` binds them.

## Measurements

`bench/security/measure_walls.sh`, 400,000 passages in 4 shards on one node, three cores of a busy virtual machine, clang at full optimization. Microseconds of processor time of all servers
for each request, alternated. No checked answer was wrong.

| Traffic | 9,000 keys | With 20,000 walls and a change each second | Ratio |
|---|---|---|---|
| 400 mixed searches a second | 2,215, 2,236, 2,340 | 2,476, 2,408, 2,550 | 1.12, 1.08, 1.09 |
| 200 writes a second, a tenth of them deletes | 3,090, 2,928, 2,909 | 3,455, 3,314, 3,482 | 1.12, 1.13, 1.20 |
| 150 searches a second, 200,000 passages in 400 shards | 6,971, 7,513, 7,622 | 7,433, 8,957, 8,757 | 1.07, 1.19, 1.15 |

In the first walled run with 400 shards, 9 of 1,499 searches were refused as overloaded. A test suite shared the cores, and the cause was not isolated. A change took 62 to 79 ms there.

With 4 shards, a change took 18 to 32 ms in the median. The walls added 19 MB to the gateway, and 55 MB to the node. Single requests, one after another on the same clusters without changes, in milliseconds of processor time:

| Request | Without walls | With walls |
|---|---|---|
| Put of a new passage | 2.28, 2.33, 2.27 | 2.47, 2.32, 2.32 |
| Put that keeps the wall fields | 2.29, 2.52, 2.23 | 2.33, 2.25, 2.44 |
| Put that changes one | 2.39, 2.43, 2.57 | 3.81, 4.14, 4.07 |
| Delete | 2.96, 2.72, 2.49 | 4.92, 4.54, 3.97 |
| Count of one matter | 1.54, 1.60, 1.53 | 1.82, 1.55, 1.55 |
| Count of everything | 1.74, 1.65, 1.63 | 4.30, 3.87, 4.31 |
| Search with a rare phrase, walls evaluated on all tables | 4.64, 4.42, 3.70 | 6.05, 6.04, 6.18 |
| The same, walls tested on the phrase's rows | 4.18, 4.02, 4.96 | 4.32, 4.28, 4.34 |
| Search with a common phrase | 7.55, 6.86, 7.02 | 9.85, 9.47, 9.68 |
| Update by filter | 20.7, 17.3, 18.2 | 97.0, 82.5, 85.9 |

## Cheaper counts and updates

`bench/security/measure_requests.py` on such clusters, with one caller and no change of a wall. Milliseconds of processor time of the gateway and the node, the median of three runs.

| Request | Without walls | With walls, before | Ratios | After | Ratios |
|---|---|---|---|---|---|
| Count of everything | 0.6 + 0.3 | 0.9 + 2.4 | 3.5, 2.9, 4.2 | 0.8 + 1.6 | 2.5, 2.6, 2.3 |
| Count of one office | 0.8 + 0.7 | 1.0 + 2.5 | 2.6, 2.1, 2.6 | 0.9 + 1.7 | 1.7, 1.9, 1.8 |
| Update of one document | 1.7 + 7.1 | 29.7 + 41.9 | 5.8, 6.6, 6.3 | 6.8 + 11.9 | 2.2, 1.8, 2.2 |
| Update of one matter | 5.0 + 79 | 31.9 + 114 | 2.2, 1.9, 2.1 | 10.7 + 68 | 1.3, 1.4, 0.9 |

- A mask of 64 bits for a wall's principals stands in the index, so most `deny` walls are skipped without being read. That is the whole gain of the counts.
- The gateway parsed each excluding wall for each update. It now keeps a wall's text in three parts, and concatenates those. That and the mask are the gateway's gain.
- The node compiled all values for each update. They now come in 128 chunks by their hash, which the node caches. A change of a wall alters one chunk, and most `allow_only` chunks are the same for all callers.

Rejected: logging only the walls that the survey's matches touch, since a write between the survey and the start can bring another value.

## What failed

- A node that had missed a change and reached the controller only through a relay refused restricted callers until the next change. Gateways now update one node after another.
- Failing a read whenever the walls changed during it would fail one request for each change. Only a read that began without a reference is affected now, and it is repeated.

## Next steps

- A change commits a barrier on every shard, which is 400 log entries. A primary with no earlier write pending could answer after a read fence instead.
- An update or delete by filter logs the walls that exclude its caller. The primary could apply a reference while it lists the matches, and log the verdicts with each step.
- A delete takes two rounds. It could carry the wall values that the caller last read, and a change of a wall field could be checked on the primary first.
- A count of everything, and a common phrase, ask once for each distinct value of each table: about 0.2 ms for 65,536 rows. A table could cache which of its values have a wall.
- The lease itself is still coroutines with I/O, so the simulation models it as a flag.
- Deleted walls keep a record for ever.
