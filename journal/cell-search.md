# Searching cells

**Problem.** The fleet allows 0.25 core-ms per search and shard of 5 million passages. A prototype that bounded tiles by a ball and by the
union of their terms, and then scored whole tiles, took 0.4 to 0.8 ms with all terms indexed, without IDs, ties or filters.

**Method.** `search_benchmark` on the mixed corpus, with the mixed profile's query texts, k = 10 and no filter unless stated. "Limited" gives
each search its best distance (`--thresholds best`), and "unlimited" gives it none. The machines are AMD Zen 5 virtual machines whose hosts were
busy, and the same run varied up to twofold. So the shares of the rows that enter each stage, which do not vary, decided most choices. Times are
single runs on one thread unless a range is given.

## The roofline is memory, not arithmetic

A microbenchmark read one cache line in 1.3 to 2.4 ns from the L2 and L3 caches, and in 9 to 14 ns from a gigabyte of huge pages, however far
ahead it prefetched. So 0.25 ms buys about 20,000 lines. The first version read about 40,000 in a limited search. With 16 axes it was about
9,400, and with today's model about 2,500, beside the 8,192 lines of the axes, which mostly stay in a cache. These counts are estimated from the
stage counts. The AVX2 kernels are no slower than those for AVX-512 beyond the noise.

## Steps

| Step | Groups read | Tiles whose terms are read | Rows scored | Limited, µs | Unlimited, µs |
|---|---|---|---|---|---|
| 24 axes; cones; rows selected by their own terms; coordinates in blocks of 16 rows | 27% | 2.95% | 0.81% | 610 | 980 |
| Rows ordered by angle, a cone for each four, and their coordinates in one line | 27% | 2.95% | 0.31% | 770 to 840 | 1,040 to 1,100 |
| 16 axes | 16% | 1.42% | 0.06% | 410 | 690 to 730 |
| Terms read heaviest first, in rounds of 1, 2 and the rest; similar cells adjacent | 16% | 1.45% | 0.06% | 260 to 400 | 550 to 700 |
| Tiles trade rows with their neighbors | 16% | 1.23% | 0.05% | | |
| 8 nonzero axes and 5 query terms ([cell-space.md](cell-space.md)); zero lines skipped | 4.3% | 0.20% | 0.01% | 91, 94, 91 | 248, 235, 263 |

The shares are those of limited searches. The second step showed no gain in time at 24 axes, where the same change also made postings costlier
to decode, and the noise was larger than either effect. The fourth row's times are from the development machine. Ordering similar cells
next to each other lowered the partitions that enter stage 1 from 56% to 48%.

**The model matters more than the index.** Tiles that reach stage 3, limited and unlimited:

| Setting, from 16 axes and 16 query terms | Tiles |
|---|---|
| As stated | 1.40%, 2.9% |
| 12 axes; 8 axes | 0.85%, 1.9%; 0.46%, 1.0% |
| 8, 6, 4 query terms | 1.12%, 2.6%; 0.97%, 2.3%; 0.68%, 1.9% |
| Term weights that sum to 70 or 110 instead of 90 | 1.35%, 2.7%; 1.48%, 3.1% |
| Variance exponent 0.44 or 0.54 instead of 0.34 | 1.60%, 3.3%; 1.79%, 3.7% |

I had expected heavier terms and a higher variance exponent to prune better. Neither did.

## Tiles

Tiles come from recursive two-means, rounded to whole tiles. With 16 axes, the mean cosine of a tile's cone was 0.85, and with 24 it was 0.80.

| Option | Tiles in stage 3 | Processor time to build 5 million rows |
|---|---|---|
| Two-means alone | 1.40% | 35 s |
| Its centers after 8 instead of 24 steps towards the smallest cone | 1.46% | 35 s |
| Two passes of trading rows with 8 neighbors | 1.23% | 37 s |
| Five passes with 24 neighbors | 1.11% | 43 s |

The index uses three passes with 8 neighbors.

## Seeding and probes

An unlimited search read 2.59% of the tiles where one that knew its k-th distance read 2.24%, so better seeds have little left to gain. Seeding
from 1, 2, 4 and 8 partitions gave 2.93, 2.75, 2.63 and 2.49%. With six shards, 12 partitions instead of 4 took 1.2 ms instead of 0.9 ms. Skipping
the tiles below a guessed score while seeding gained nothing beyond the noise. Choosing the seed tiles with `std::nth_element` was 12% of an
unlimited search. A histogram replaced it, and still takes 4 to 8% in profiles of other mixes.

The first probe returned only the seeds. Its recall of the best three hits was 0.69 on one shard, but 0.25 in a cluster with six shards a request,
because the number of seeds did not grow. A probe now scans the best 3% of the partitions exactly, plus two. Its recall is 0.84 on one shard, at
116 to 165 µs, and 0.72 on six. On six, scanning 8% instead of 4% raised it from 0.78 to 0.91, for a fifth more time.

With six shards, looking up every term in all 440 partitions was 15% of the profile. Partitions are now ordered by their cells alone, and terms are
looked up 32 partitions at a time, only while the partition can still reach the limit.

The small layouts that writes leave have rows of every cell, so they ranked first and were chosen for the seeds. Counting a cell's rows in the
priority raised a probe's recall from 0.72 to 0.77, and saved 5% of the tiles, with two shards of four layouts each.

## The result

The index alone on one shard and one thread, in microseconds, with three runs each:

| Workload | Unlimited | Limited |
|---|---|---|
| Mixed, with its k and filters | 671, 616, 652 | 235, 197, 257 |
| The same with AVX2 | 735, 755, 762 | |
| k = 100, no filter | 551, 510, 506 | |
| A range that accepts 3% | 1,859, 2,005, 1,979 | |

Earlier runs of the first row on the same machine took 344 to 638 µs, before the filter plan of [cell-filters.md](cell-filters.md). Four cores need
400 µs for 10,000 searches/s and 1,000 µs for 4,000, with the node's other work included, so both of those targets are missed.

## Not built

- **Sharing reads among queued searches.** The tile centers are the only data that many searches have in common, and they are under half of the
  lines. Running a batch partition by partition would also make every search wait for the whole batch.
- **Centers of four bits.** They would save two of five lines with 16 axes, and by my estimate widen the cones enough to cancel that.
- **A bound for a group of 16 tiles.** Its cone would be about 50 degrees wide, which rules out little that the cell's bound does not.

## Left open

- An unfitted model has random cells, so 17 to 26% of the tiles reach stage 3, and a search of 5 million rows takes 3.5 to 5.7 ms.
- Through HTTP, a node took about 0.9 ms for a mixed search. The part beyond the index's own time was not profiled.
- The projection still reads the zero axes.
- One search runs on one thread, whatever its number of shards.
