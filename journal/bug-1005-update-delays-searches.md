# Bug 1005: a large update made searches wait and fail

## Found by

A run on separate machines, by a model.

## How it showed

On four nodes of 65 million passages, at 1,000 searches/s, an update of half the passages raised p99 from 20 to about 600 ms, and a third or more of the searches were refused.

## Cause

A search fences a shard with a large unapplied entry, and waits until that is applied. Each primary kept three steps of 512 KiB pending, whatever the searches did, so a node had about 40 of them. A fence took 0.2 s on average.
Bulk writes are paced, but the steps of a change were not.

## Fix

While a node answers searches, its primaries take turns with one step of at most 128 KiB each, and that step waits for the pacer's budget. A shard that has waited 2 s takes a step anyway, so the gateway sees progress.
The first steps of a change, and those that writes wait for, are not paced. The steps keep their format.

| 1,000 searches/s, one run each | p50 | p99 | Refused | Passages updated a second |
|---|---|---|---|---|
| No update | 8.5 ms | 20 ms | 0 | |
| Before, 30 s | 75 ms | 504 ms | 33% | about 26,000 |
| After, 40 s | 14 ms | 43 ms | 0 | about 26,000 |

The second update had another filter, and followed a restart. [limits-on-full-nodes.md](limits-on-full-nodes.md) has the cluster.

An independent tester (a model) then showed that the first steps, which all shards take at once, blocked unrelated puts. They now have the small size too. With 96 shards on three nodes and five cores,
the slowest unrelated put took 1.8 s instead of 3.1 s, and that of a matched passage 2.0 s instead of 6.1 s, in one run each.

Without searches, the later steps still had no limit for the whole node: 96 shards put 288 steps into each apply queue. The primaries of a node now have two more pending steps than it has threads, and the shard that has waited
longest goes first. The tester's script updated 400,000 passages in 96 shards, on three nodes with one apply thread each and six cores together. The runs alternated:

| No searches but a probe | Slowest unrelated put | Slowest put of a matched passage | Slowest small update | Probe searches refused |
|---|---|---|---|---|
| Before | 503 after 10 s; 6.2 s | 503 after 10 s, twice | 8.2 s; 11.7 s | 13 of 44; 12 of 56 |
| After | 1.5 s; 1.5 s | 1.6 s; 1.8 s | 1.5 s; 1.4 s | None of 471 |

The update on full nodes was not repeated, so it is unknown whether its 195 epochs with a stalled replica are gone.

An independent tester (a model) then showed that two kinds of step bypass that limit: the first, and the one after 2 s without a turn. With 400 shards on three nodes and five cores, an update of 500,000 passages got a 503 after 11 s,
and so did puts and gets. With 96 shards, unrelated puts took up to 5.5 s, and those of matched passages 9.8 s.

On a node with over 32 replicas, both kinds now shrink in proportion, so that one on each replica adds up to 4 MiB of text. So does a first step that the start has omitted, unless the node has room for a large one; it had the full size.
The wait for a change's progress also no longer copies the shard's state every 2 ms. The tester's script ran on seven cores of a busy machine, and the builds alternated:

| Shards | Build | Update | Slowest unrelated put | Slowest put of a matched passage | Slowest get |
|---|---|---|---|---|---|
| 400 | Before | 24 s; 20 s | 7.4 s; 6.8 s | 503 after 10 s, twice | 503 after 3 s, twice |
| 400 | After | 31 s; 20 s | 1.5 s; 0.7 s | 2.4 s; 1.5 s | 0.7 s; 0.5 s |
| 96 | Before | 28 s | 1.8 s | 3.0 s | 1.1 s |
| 96 | After | 24 s | 0.9 s | 1.7 s | 0.6 s |

The run of 31 s had the busiest machine. The tester's five cores were not tried again. Steps that writes wait for still bypass the limit at their full size, and the limit on evaluated metadata does not shrink.

## Cost

On a node with 400 replicas, a change takes a second entry on a shard from about 40 passages or 10 KiB of text on, instead of 512 or 128 KiB. Its effect on the latency of such changes was not measured.

With 6 shards, the update of 400,000 passages took 15.4 and 16.4 s before the limit for the node, and 14.4 and 17.6 s with it.

Without searches, the same cluster updated about 43,000 passages a second. Any search in the last second now selects the paced rate, even on a node with idle cores.

## Tests

`tests/api/test_paced_changes.py`.

`python3 -m bench.events.interference --operation update --shards 96` measures what remains. In one run on five cores of a busy machine, at 100 searches/s, the slowest put took 0.9 s.
In 12 of the update's 20 seconds, p99 of the searches was between 130 and 610 ms.

With `--count 1000000` and four shards instead, each of two runs had two periods of 10 to 12 s without an answered search, from about 13 s after the update's start. The machine's load average was about 70 on 32 cores.
30 and 36% of the searches had no full answer. The slowest put of the first run took 6.1 s. In the second, three puts got a 503, and the controller evicted replicas as stalled. The cause was not found.
A third run had such periods of 12, 3 and 3 s, evictions and one 503. Samples of its threads show that the apply threads got about a third of their core then, and the repair, text packs, word index and compactions much of the rest.

Those periods without an answer were [bug 1165](bug-1165-training-stops-searches.md), which is fixed.
