# Repair by copying or by re-embedding

## Problem

A wrong vector can be recomputed from its text, or copied from another replica. Either result is checked against the
logged digest, so they are equally safe, and the choice is one of cost. Both are built.

## Measurements

One shard with three replicas. Times count from the fault's reply and include the repair delay of 1 s.

5 million passages, four cores of its own for each node, one run each (`bench/repair/repair_at_scale.sh repair` at `41f7d39`):

| Method | Verified after |
|---|---|
| Re-embedding, all three replicas at once | 24.7 s |
| Copying, one replica | 12.1 s |

1 million passages, one replica drifted, with and without `--no-repair-copy`, three runs each. The machine was
oversubscribed four times, so only processor time is compared, and it is inflated for both:

| Method | The repaired node, core-seconds | The two other nodes together | Total |
|---|---|---|---|
| Re-embedding | 13.2, 13.6, 16.5 | 0.6, 1.3, 1.9 (not repair work) | 13.8 to 18.4 |
| Copying | 7.1, 7.1, 7.0 | 2.3, 2.2, 1.9 | 8.9 to 9.4 |

We had guessed that copying would be four times cheaper. It is about twice, because both methods pay for reading the
records, writing the vectors and inserting them into the index. It moves 128 bytes a vector, 640 MB for this shard.

## Decision

Copy what any peer can supply, and re-embed the rest.

- Re-embedding cannot be dropped. When a whole shard drifts there is no donor, and that is the case that makes answers partial.
- The two mix. Under load, the first of three replicas was verified after 27.2 s, and the others then copied 1.4 million of their remaining vectors.
- Fewer than 16 vectors in a range of 1,024 versions are re-embedded, which is quicker than a call.
- A donor charges the read to its own budget and delays the reply accordingly, so a repair cannot bypass another node's throttle.
- A donor's wrong vector is dropped and re-embedded. It raises no alarm on the receiver.

## Sharing the repair of a whole shard

At `41f7d39`, each of three drifted replicas re-embedded everything, answered on the plain scan, and built its layouts afterwards.

Replicas now rank themselves for each chunk of 1,024 versions by rendezvous hashing, postpone a chunk by 512 chunks per rank,
and embed only what no peer has. Fixed thirds would wait for the slowest replica, and an assignment by the primary needs a
protocol for failures; neither was built. Equal nodes embedded 1.61 million passages each. With one slow node the split was
0.95, 2.16 and 2.18 million.

Sharing alone was not enough, because embedding was a small part of the cost. The steps, on three nodes with 8 virtual cores,
under mixed traffic, from the fault's reply until every replica had its layouts (`bench/fleet --steps storm`, one run each):

| Change | Shards | Searches/s | Seconds | Observation |
|---|---|---|---|---|
| Shared embedding | 3 | 3,000 | over 43 | At least 115 core-seconds per replica: 25 for RocksDB's vector rows, and 30 for metadata terms |
| Vector files with fixed slots; terms shared between rows | 2 | 3,000 | 30.2 | A repair causes no compaction |
| Layouts of 1.25 million rows | 2 | 3,000 | 27.6 | Layouts take 16 core-seconds, not 24, and capacity is no lower |
| Layouts of 1.7 million rows, built as vectors arrive; a lower budget floor | 2 | 2,000 | 33.6 | Worse: workers queue for the index's lock, at 190,000 rows/s |
| Codes cleared and restored in place | 2 | 2,000 | 28.9 | IDs and terms stay |
| One lock acquisition per batch | 2 | 2,000 | 22.8 | Freeing the old layouts raises p99 to 250 ms |
| Their pages reused (`PagePool`) | 2 | 2,000 | 23.1 | 111 ms, and under 60 ms in later runs |

The nodes' speed varies with their hosts' other guests, so small differences mean nothing. The last design took 19.3 to 20.6 s
in three later runs.

The injection itself takes 21 to 44 s under load. Each replica decompresses and embeds every text with the drifted model, about
17 µs a passage, within the background budget.
