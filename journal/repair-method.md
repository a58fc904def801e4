# Repair by copying or by re-embedding

## Problem

A wrong vector can be recomputed from its text, or copied from another replica. Either result is checked against the
logged digest, so they are equally safe, and the choice is one of cost. Both are built.

## Measurements

One shard with three replicas. Times count from the fault's reply and include the repair delay of 1 s.

5 million passages, four cores of its own for each node, one run each (`bench/repair/repair_at_scale.sh repair`):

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

Copy when a verified replica exists, and re-embed otherwise.

- Re-embedding cannot be dropped. When a whole shard drifts there is no donor, and that is the case that makes answers partial.
- The two mix. Under load, the first of three replicas was verified after 27.2 s, and the others then copied 1.4 million of their remaining vectors.
- Fewer than 16 vectors in a range of 1,024 versions are re-embedded, which is quicker than a call.
- A donor charges the read to its own budget and delays the reply accordingly, so a repair cannot bypass another node's throttle.
- A donor's wrong vector is dropped and re-embedded. It raises no alarm on the receiver.
