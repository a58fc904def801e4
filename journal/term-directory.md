# A term directory for each layout

## Problem

A search bounded a partition by its cells and all of the query's terms, and then looked each term up in the partition's own table. A prototype
with one dictionary for each layout, a cone for each word of 64 tiles, and a projection without zero axes had gained 1.27 on 30 million rows. It
needed AVX-512, ignored damage, and took 5.7 bytes a row.

## Options

| Option | Result |
|---|---|
| Word masks and list references for each term and partition, as in the prototype | 5.7 bytes a row there. The references repeat the partitions' tables. |
| A Bloom filter for each word | Not built. At 2 bytes a row, I estimated 7% false words, which would leave a rare term in most partitions. |
| **Word masks only.** A partition that is scanned looks up the terms that it has. | 2.6 bytes a row in layouts of 5 million, and about 3.6 in those of 1.7 million. The build time did not change beyond its noise. |

A layout without a usable directory is treated as having every term in every word, so small and damaged layouts need no path of their own.

## Results

`search_benchmark --count 10000000 --shards 2 --threads 1 --concurrency 2 --query-count 1000`, mixed profile, GCC, on a busy Emerald Rapids virtual
machine. Temporary switches alternated the steps in one process, ten times, and 32 answers of each run were compared with the exhaustive scan.

| Cumulative steps | Mean µs of processor time | Range | Gain by itself | Rows that enter stages 1 and 2 |
|---|---|---|---|---|
| None | 474 | 435 to 509 | | 43.5%, 10.4% |
| The directory | 439 | 367 to 492 | 1.08 | 40.6%, 10.3% |
| No zero axes in the projection | 436 | 370 to 495 | Within the noise | The same |
| [Masks from runs](filters-by-document.md) | 405 | 358 to 438 | 1.08 | 39.4%, 9.7% |
| Direct scoring | 402 | 368 to 459 | Within the noise | 32.8%, 9.2% |

Two shorter series gave the directory 1.08 and 1.06. On six shards of 1.7 million it gained nothing: 521, 494, 635 without, and 533, 564, 628 with it.
The whole projection was 4% of the profile, so skipping its zero axes can gain about 2%. Halving the terms' share in a partition's priority, and looking up
16 partitions at a time, changed nothing.

The gain is small because frequent terms are in every word, so as many groups are bounded as before. In the prototype, the cones removed those.

## Next steps

- **Cones above the tiles** have since been built: see [word-cones.md](word-cones.md). The plan was one block of 16 cones for each cell range in the partition's bytes, where its checksum covers
  them. `bound_tiles` already evaluates such a block on every instruction set. Use the result in `rank_partitions` and `select_words`. Try a cone for
  each group too, since a cell of a 5-million-row layout has only about five words.
- **Drop the partitions' tables,** an estimated 10 bytes a row, by moving their references into the directory for 4. Merges and repairs read those tables
  now, and a damaged directory would then cost the whole layout.
- **A threshold is worth more than either.** Given its k-th distance in advance, the mixed profile took 337 instead of 466 µs.
- Before these steps, stages 3 and 2 were the largest items: `read_terms` 10%, `bound_groups` 8%, `start_chunk` 6%, and `sum_tile_weights` 5%.

## One layout for a node's shards

This was the first design, and [shared-layouts.md](shared-layouts.md) has what was built. Keep each shard's row store and its small layouts. A shared layout covers a prefix of the positions of
several shards, and its segment list names a shard and a segment. `LayoutEntry` has room for 32,768 segments.

- **Exclude.** A search already maps a layout's segments to those of its snapshots, and skips the rows of a dropped segment. Map the segments of a shard
  that is drifted or not requested to `kDroppedSegment`. Its rows then never become hits or tighten the limit, and the bounds stay valid. They still cost
  time, so give the filter index a bin for each shard, and apply it as a condition when a request names few of them.
- **Repair.** A repaired row is a deletion and an append in its own shard, as now. A shard that is loaded again gets new segments and a layout of its own.
  A damaged partition has rows of every shard, so all of them stop answering until it is repaired. That is the real cost.
- **Move.** The receiver builds a layout for the shard alone, and serves from it. The sender drops the shard's segments, and its rows count as deleted.
  Erasure must then still reach their postings, so a departure has to schedule the rebuild.
- **Rebuild** by ranges of cells, each with its own directory, so that only one range is in memory twice. A whole copy would not fit in 24 GiB.
- **Snapshots.** Install the layout for all its shards under one node-wide epoch, and let a search take its snapshots from one epoch. Otherwise a row could
  be offered twice.
