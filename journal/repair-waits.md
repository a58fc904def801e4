# What a repair waits for

## Problem

[At full size](full-size-run-of-0.3.0.md), answers were full 55 s after a storm's repair began. The target is 30 s. The median node took 31 s and 56 core-seconds, and 28% of the cores seemed idle.

## Causes

- **Most of those idle cores belonged to nodes that had finished.** While the median node repaired, the repair had 1.8 cores, its other work 2.3 and the host about 1.0, which leaves 0.9. That is calculated from the
  table's averages. The slowest tenth lost 1.9 cores to their hosts, and computed 1.3 times as long.
- **Answers waited for the second replica of the worst group,** because searches left out a shard whose only replica was 35 ms late. [Bug 802](bug-802-lost-zone-and-storm.md#the-return) has that part.
- **A worker waited for donors.** It opened six ranges, and then waited for each reply in turn, twice if the first donor lacked the vectors. The fastest replica meets that most often.
- **A partial drift waits for the disk.** Its old vectors are not in the page cache. With a ranking for each chunk of 1,024 versions, the kernel's readahead also read the texts that the peers embed, and the replaced
  records were freed in pieces of one or two chunks, with the file locked.

Grants, the reinstall of the embedder and the verification caused no visible wait. The profile is flat. At 30%, reading records and vectors has 19%, the layout 18%, decoding and embedding texts 16%, and writing vectors 8%.

## Options

Three nodes held two shards of 1.2 million passages, on a Xeon virtual machine, behind proxies with a round trip of 4 to 16 ms. Runs alternated. "Before" is `5d2ed56e`, because 0.3.0 cannot open a cluster of version 2.

| Change | Setup | Before | After | Verdict |
|---|---|---|---|---|
| A step starts further ranges until a reply arrives | Nodes of 6, 2 and 2 cores; seconds until the first has its vectors | 2.5, 2.7 | 2.0, 2.2 | Kept |
| | Five cores each, 38% of them taken in bursts; each node of one run | 3.9, 3.1, 4.2 | 3.0, 2.7, 3.4 | |
| Twice as many workers as cores, besides that | The same | 3.0, 2.7, 3.4 | 2.8, 3.0, 3.0 | No gain on this disk, and 8% more processor time |
| One ranking for 32 chunks | 30% of both shards, cold cache; holes punched by a node | 983, 945, 920 | 238, 246, 258 | Kept |
| | MB read by that node | 581, 600, 581 | 486, 485, 503 | |
| | Seconds until both shards have a replica | 6.6, 6.7, 5.6 | 6.0, 6.2, 6.1 | No clear gain here. A hole [can wait for the device](vector-files.md#freeing-replaced-records). |
| Rendezvous hashing of those runs | A unit test with 3,000 chunks | | One replica embeds 1,184 | Replaced by a rotation |
| Skip the old vectors, and the records that are not pending | | | | Not built: at most 8% by the profile |

The final build also has the pacer and the other speed work of this release. With nodes of 5, 2 and 2 cores, 1,000 searches/s and every vector of one shard drifted:

| Three runs each | Before | After |
|---|---|---|
| Seconds until the first replica is verified, and answers are full | 4.4, 4.5, 4.2 | 3.6, 3.3, 3.1 |
| Seconds until all are | 7.7, 7.4, 6.9 | 6.0, 5.6, 6.0 |
| p99 of the answered searches, ms | 20 to 22 | 19 to 20 |

None was refused. A shard of 5 million passages was not run with these changes.

## A drift of 30%

`POST /v1/faults` with `stored_fraction` 0.3 and `perturb_stored` injects it. A repaired row then costs 16 µs instead of 8, because each chunk's records and vectors are still read whole, and its vector records rewritten.
At 2,000 searches/s on nodes of three cores, p99 was at most 38 ms in each second of that repair, and 23 ms after it. That is one run of `5d2ed56e`. In one of the final build, at 500 searches/s, none of 200 checked answers was wrong, and none was refused.

**The maintenance after it is not proportionate.** Every segment has lost over a fifth of its rows, so compaction moves the other 70% through small flushes and their merges. In 16 s, a node spent 24 core-seconds on that,
against 11 for the repair, and had not finished. Restoring a row in its old segment would avoid it, but snapshots rely on a deleted row staying deleted. A higher threshold would only move the cliff.

## What stands in the way of 30 s

A row costs 8 µs here and 11 on the contended hosts, so a node needs two cores for 28 s. The slowest hosts leave about 1.3. Serving a third of a shard from each replica ([events.md](events.md#the-storms-roofline))
would halve the work before the first full answer, and is still the next step.
