# Narrow filters are evaluated on documents

## Problem

With 10 million rows, a conjunction took 0.9 to 1.5 ms where an unfiltered search took 0.3. Its conditions are wide although their intersection
is narrow, so the search either inserted thousands of positions in each partition, or scanned with a weak mask. A filter that left 200 rows still
took 0.4 ms, because nearly every partition had one of them. Now that a document lies on one shard, its passages are one run of rows.

## Options

The filter index got further blocks whose positions are runs. They reuse its bins, bitmaps, checksums and `apply_condition`, and take 0.4 bytes a
row. The runs that remain are used in one of two ways. Every hit is still tested on the attribute tables.

Microseconds of processor time per search, from `search_benchmark --count 10000000 --shards 2 --threads 1 --concurrency 2`, built with GCC, on a busy
Emerald Rapids virtual machine. Temporary switches alternated the options in one process, and the first answers were compared with the exhaustive scan.

| Filter | Masks by condition | Masks from the runs' slots | Direct scoring |
|---|---|---|---|
| Equality, 0.002% | 371, 393, 345 | | **173, 157, 147** |
| Equality, 0.02% | 389, 395, 417 | | **316, 280, 335** |
| Equality, 0.05% | **397, 466, 436** | | 494, 558, 572 |
| Conjunction, 0.002% | 944, 839, 917 | 157, 204, 211 | **149, 156, 177** |
| Conjunction, 0.02% | 1,147, 1,035, 1,186 | 455, 448, 446 | **408, 390, 396** |
| Conjunction, 0.05% | 1,401, 1,362, 1,388 | **600, 542, 549** | 675, 658, 648 |
| Conjunction, 0.3% | 1,576, 1,378 | **955, 964** | |
| Conjunction, 1% | **1,371, 1,238** | 1,571, 1,633 | |

The last two rows have two runs, from before large slot lists got the dense path of `retain_positions`. So direct scoring ends at 0.03%, and masks from
runs at 0.6%. On six shards of 1.7 million, all conjunctions of the mixed profile fell from 1,242, 1,376, 1,488 to 757, 937, 947.
[term-directory.md](term-directory.md) has the effect on the whole profile.

## What failed

- I expected 15 ns for a directly scored row, and measured about 100. The time is spread over locating the row, and `PostingList::contains`.
- The first direct scan ordered rows by the bound of their word, to skip their coordinates. Under a narrow filter the limit is too weak for that, and
  the table of words cost 20 µs. Scoring all coordinates first, with cheaper term tests, took 0.002% from about 245 to 160 µs.
- Rarest-term-first intersection was not built. Stage 3 already reads a tile's terms by falling weight, which is nearly by rarity, and stops early.

## Next steps

- Wide filters spend 10% to 24% of their time in `insert_positions`, and about 15% in row tests. Keep the bitmap of accepted runs for them too, and
  test a row on it after stage 3. That needs a map from a row to its run, such as the run of every 64th row.
- The cost constants of `FilterPlan` come from another processor, and were not fitted again.
- Plain passages with metadata of their own form no runs, and gain nothing. A single narrow condition could list their slots from the partitions' blocks.
