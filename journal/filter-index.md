# A filter index for each layout

This replaces the plan of [cell-filters.md](cell-filters.md).

## Problem

Filtered searches were 30% of the mixed profile, most of its time and all of its tail. Metadata lived only in segments of 65,536 rows, in
row order, while a scan works in a layout's slot order. A narrow filter therefore paid for 460 dictionaries on a node of 30 million rows, and a
wider one about 3 µs of cache misses for each row that it tested.

## Options

The sizes of the options that were not built are estimates for the eight fields of the mixed profile.

| Option | Result |
|---|---|
| An exact dictionary, ordinal columns and postings for each layout | Not built. It adds about 35 bytes a row, unless it replaces the segments' tables, which counts, lists and the dense retriever read. |
| Byte or bit-sliced columns of lossy codes, tested in the scan | Not built. A narrow filter leaves a weak limit, so the scan would read a column for most tiles: up to 30 MB a condition. |
| Building structures only for the fields that searches use | Not built. It saves about 4 bytes a row, but a restarted node would serve its first filters at the old speed. |
| **Postings of bins, ordered by bin within each partition, and an exact test afterwards** | 13.7 bytes a row, and about 0.4 µs a row to build, in one run. |

A bin is an interval of one field with about 80 rows in a layout of 5 million, from a systematic sample of each table. Only its lower bound is
stored. All fields share one sequence of bins, so sparse and multi-valued fields, and thousands of fields, need no case of their own. A
partition's list lengths are unary, which takes a bit for each bin and row. Because the segments' tables still decide, an error in the index cannot
show a row through a wall.

A duplicate list is one slot with up to tens of thousands of rows, and matches nearly any condition. So its rows have positions of their own.

## Results

`search_benchmark --count 30000000 --shards 6 --label-stride 67 --threads 6 --concurrency 6 --query-count 1000` on an otherwise idle 8-core Zen 5
virtual machine, with `6ae5135` and the new version alternating. The first new run lacks the last three steps below. Times are milliseconds for a
request of six shards without a threshold, with k = 10 unless stated. The new version also has the other changes to layouts and scheduling
since `6ae5135`. The first pair is faster because of the machine: alternated on one shard, the two new versions took equally long without a filter.

| Filter | Mean before | Mean after | p99 before | p99 after |
|---|---|---|---|---|
| The mixed profile's, with its k | 2.06, 2.09, 2.08 | 0.66, 0.85, 0.85 | 21.5, 20.5, 18.6 | 3.6, 4.6, 4.3 |
| The same, limited to the best distance | 0.78, 0.78, 0.83 | 0.31, 0.37, 0.37 | 8.6, 8.9, 8.6 | 1.9, 2.2, 2.4 |
| None | 0.57, 0.55, 0.58 | 0.41, 0.51, 0.51 | 3.2, 2.9, 3.0 | 2.8, 3.0, 3.2 |
| None, k = 100 | 1.05, 1.00, 1.08 | 0.83, 1.00, 1.00 | 5.6, 5.3, 5.4 | 4.6, 5.2, 5.5 |
| Equality | 3.18, 3.21, 3.49 | 0.93, 1.13, 1.12 | 11.7, 10.8, 11.7 | 3.8, 4.6, 4.7 |
| Conjunction | 5.79, 6.22, 6.74 | 1.51, 1.80, 1.90 | 21.5, 21.1, 21.2 | 5.8, 5.9, 6.1 |
| Range | 2.75, 3.06, 3.20 | 0.85, 0.96, 1.00 | 10.4, 10.7, 11.2 | 3.9, 4.0, 4.4 |
| Wall | 2.65, 2.64, 2.83 | 0.77, 0.92, 0.93 | 15.9, 15.7, 16.0 | 3.4, 3.6, 3.7 |
| Equality, 0.002% | 1.58, 1.94, 1.86 | 0.71, 0.83, 0.86 | 2.8, 3.1, 2.9 | 1.2, 1.5, 1.4 |
| Equality, 1% | 5.72, 7.07, 7.41 | 0.86, 1.30, 1.19 | 12.5, 13.9, 14.8 | 3.5, 4.8, 4.8 |
| Equality, 30% | 1.15, 1.17, 1.13 | 1.03, 1.32, 1.24 | 4.5, 4.6, 4.4 | 4.0, 5.3, 4.9 |
| The same, limited | 0.31, 0.35, 0.31 | 0.44, 0.47, 0.47 | 1.8, 2.0, 1.8 | 1.9, 2.1, 2.0 |
| Conjunction, 0.2% | 11.9, 15.2, 14.5 | 1.89, 2.24, 1.94 | 24.2, 22.0, 22.2 | 6.5, 7.0, 6.0 |

An equality that accepts 30% did not gain, and with a threshold it lost about 0.14 ms. Its long list of values is now looked up in every layout,
and its masks cost about as much as the tests that they save.

## Steps

These figures are single runs on a busy machine, and show a direction. The sizes are exact.

| Step | Effect |
|---|---|
| The index and its plan | Mixed searches fell from 2.9 to 1.0 ms. |
| A vectorized intersection of masks, and counting only whole groups as a saving before stage 1 | The intersection fell from 7.6% to 1.7% of a conjunction's profile. |
| A field's common suffix stored once, and an entry's lengths in one byte | The tables fell from 43.4 to 34.0 bytes a row. Three alternated runs of `filter_benchmark` showed no change beyond their noise of 25%. |
| Eight coordinates a row where a cell uses no more | Layouts fell from 168.0 to 160.4 bytes a row. |
| Stage 2 without a branch on its result, fewer tiles listed for seeding, and a counting sort of partitions | Their functions fell from about 18% to 12% of the mixed profile. Switching only the seeding's part showed no gain beyond the noise in time, and removed the 2% of its selection from the profile. |
| Masks before stage 1 in small layouts, whose every tile is bounded on its own | With 100 shards of 5,000 rows, a conjunction took 0.86 ms before the index, 1.3 ms with it, and 0.6 to 0.8 ms after this step. |
| A bin for the rows that lack a common field | `exists: false` without a match took 45 ms on 30 million rows, and then 0.1 ms on 10 million. |
| Starting the scan again once a deferred condition has been looked up | A list of 1,000 rare values fell from 37 to 4.5 ms on 10 million rows. The candidates of the first partitions had all been tested one by one. |

So a passage in a fleet takes 3 bytes less than before. On a single shard, whose tables are small, it takes 6 more.

## What failed

- Varying the plan's savings threefold changed nothing beyond the noise, and neither did seeding from 8 or 12 partitions.
- Raising the value of a removed row with the cost of the rejected tests so far did not help the long list. The restart did.
- I had expected a slowly tightening limit to matter between 0.2% and 1%. Given its k-th distance in advance, a filtered search is only about a
  fifth faster.
- Dropping the segments' postings would save 13 bytes a row. It was not built, because a narrow count would scan whole columns, at an estimated two
  to three times its cost.

## What remains

The goal of 3 ms for every request is missed. Questions read four times the tiles of other queries even without a filter, and a filter's weaker
limit doubles that. A conjunction of wide ranges inserts thousands of positions in each partition. A list of values costs about 40 ns for each
value and partition, so 100 rare values take about 5 ms on 30 million rows. Row tests are still about 6% of the mixed profile.
