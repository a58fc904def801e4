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
0.95, 2.16 and 2.18 million. [A rotation over runs of chunks](repair-waits.md) has since replaced the hashing.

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

## Format 3

On the dense slice (`57ce1b5`, 700 searches/s, one drifted replica on each six-core node), full answers returned 139 s after the injection. The
target is 20 s. A row cost about 28 µs, and the budget gave about one core. Even three whole cores would have needed 47 s.

Profiles of 1 to 1.5 million rows on a busy machine gave these shares. The first four rows are from a repair of a corpus in one shard.

| Work | Share |
|---|---|
| Building layouts, most of it postings | 46% |
| Decompressing and embedding a third of the texts | 18% |
| Writing the vector file, two thirds of it clearing the old vectors | 10% |
| Reading records; inserting rows | 7%; 6% |
| Metadata terms and their tables, in a restart of one shard in 100, where neighbors share no metadata | 36% of that restart |

| Change | Result | Kept |
|---|---|---|
| Pacing inside a partition's build | A step took half a second, and the budget counts at most 50 ms of one, so all workers built at once. p99 was 260 to 400 ms as the replicas returned. | Yes |
| The budget fills two thirds of a node beside slow scans, not half | Format 3's p95 is above the 20 ms target even on a node that is two thirds idle, so the budget sat at its floor. Not alternated. | Yes |
| A row without a layout costs `PlainScanLimiter` 1,000 times as much | Its burst would have admitted 37 scans of a million undecoded rows. Found by reading. | Yes |
| A table for ASCII in `remove_punctuation`; one load per decoded key; a merge's postings copied in runs | 24 and 23 µs a restored row before and after, which is within the noise | Yes |
| A per-thread cache of the terms of field names and string values | 0.71 of the layouts' time, against 0.72: its cache misses cost what it saved | No |
| Overwriting vectors in place | At most 6%. After a crash, a vector's bytes could lie in its neighbor's slot, where an erasure would miss them. | Not built |
| Keeping IDs and metadata terms, as formats 1 and 2 do | About 30%, but only an injected fault rewrites rows that are already indexed, so no real repair would gain | Not built |

## Cheaper rows

`bench/repair/time_repair.sh` with 5 million rows, on a quiet AMD EPYC with AVX2 and no VNNI. Three nodes share nine cores, and nobody searches.
Each cell has three alternating runs, in seconds, and the first node's core-seconds are in parentheses. The new commit also has a faster embedder
and attribute extraction, a filter index in each layout, and no background budget.

| | `6ae5135` | `891f9a8` |
|---|---|---|
| Restart, until verified | 24.0, 27.6, 24.5 (60, 68, 61) | 15.7, 15.7, 14.7 (40, 39, 35) |
| Then, until the node is idle | 13.8, 13.9, 12.8 (24, 25, 24) | 5.3, 5.4, 5.3 (4, 5, 5) |
| Injection | 38, 103, 108 (99, 125, 128) | 4.9, 5.0, 4.5 (13, 13, 12) |
| Repair, until all three are verified | 43.1, 45.6, 43.3 (101, 105, 100) | 23.0, 21.8, 21.8 (63, 60, 60) |

So a repaired row fell from 20 to 12 µs. The old injection spares about 7% of the vectors, and the new one none. The old repair's merge is not
counted where it ended after the verification.

The changes were not alternated one by one. These figures are from profiles of single runs on busy machines:

| Change | Its own effect | Kept |
|---|---|---|
| A faster layout builder, and one layout instead of five and their merge ([layout-building.md](layout-building.md)) | From 46% of 28 µs to about 15% of 15 µs | Yes |
| Batched writes of the vector file ([vector-files.md](vector-files.md#freeing-replaced-records)) | Was 12% of a repair. No function of it is now among the first 25 of a profile. | Yes |
| A batch brings its attribute table, built outside the locks, with a radix sort | Takes half of the work out of the locked section. The sort's own gain was within the noise. | Yes |
| Huge pages for the encoded vectors | No gain that we could separate from the noise. It takes 190,000 page faults out of the locked section. | Yes |
| `perturb_stored`: the injection changes a coordinate, and reads no text | 22 to 5.5 µs a row, with the vector file's change. The store path's digest check still has to find every vector, and the repair embeds every text. | Yes |
| `GradualRelease` for the memory that a repair frees | The worst p99 of 2 s was 34 ms with it and 27 ms without, at 400 searches/s. It kept 1.8 GB more, and touched more fresh pages. | No |

On an eight-core machine that three nodes shared with a gateway and 400 searches/s, so with about two cores a node, two repairs took 32 and 43 s.
The worst p99 of 2 s was 17 and 21 ms.

The profile is now flat. Embedding a third of the texts takes about a fifth, and layouts with their filter index nearly as much. Attributes, the
kernel, reading records and inserting IDs take most of the rest.

### One replica first

Not built. If two replicas only embedded, and the third only copied and indexed, that one would need an estimated 9.6 µs a row instead of 12.6. Answers would be
full about a quarter sooner, and the last replica verified a fifth later. Meanwhile one node would get all of the shard's searches, which gave the worst
second of earlier storms ([repair-throttle.md](repair-throttle.md#the-groups-budget)). Copying finished layouts would spare only their 3 µs, and needs a way to check
a layout against the logged digests.
