# Cones for words, and a cheaper scan

## Problem

After the [term directory](term-directory.md), a mixed search of 5 million rows still took 220 to 320 µs, and no function had over 10% of it. The goal
was a quarter of the time of 0.2.0 on a node of 30 million rows, and 18 bytes a row less.

## Method

A harness ran `CellSearch` on one thread for 2,000 queries of the mixed profile, built with GCC, and took each query's thread processor time. The machine was
a very busy Emerald Rapids virtual machine, where equal runs differed by up to 50%, so versions always alternated. A hash of all hits was equal in all
versions, and so was one of all distances in 0.2.0. Layouts of 15 and 30 million rows were asked for 4 hits instead of 10, as in a fleet. Times are with AVX2
unless stated. There were no writes.

## The roofline

A core read a random cache line in 6.4 to 7.7 ns with enough prefetches, and in 162 ns without. Given its k-th distance, an unfiltered search of 5 million rows did this work:

| Work | Before | Now | Lines now, estimated | Instructions now, estimated |
|---|---|---|---|---|
| Projection | | | 4,200, in the L2 cache | 30,000 |
| Partitions whose terms are looked up | 24 | 18 | 400 | 15,000 |
| Words whose tile weights are summed | 207 | 147 | 400, for the cones | 35,000 |
| Groups bounded | 404 | 242 | 730 | 25,000 |
| Tiles in stage 3, with about 2 postings each | 395 | 395 | 600 | 110,000 |
| Quads scored | 210 | 224 | 160 | 10,000 |

So memory allows about 16 µs, and 225,000 instructions at two a cycle allow 43 µs. The search took 144 µs before, and 103 µs after the first step below, in a
slow period of the machine. Instructions are the limit, not memory. The 395 tiles lie in only 56 words, which suggested both the cones and the new stage 3.

## Which bound for many tiles

Counts on 15 million rows, computed outside the product with words that begin with their cell:

| Bound | Mean angle | Words that pass | Groups that pass |
|---|---|---|---|
| The cell | | 501 | 936 |
| A box for each word | | 426 | 784 |
| **A cone for each word** | 44° | 295 | 487 |
| Both | | 295 | 487 |
| A cone for each group | 36° | | 379 |
| Cones of words, with the two-means splits rounded to whole words and groups | 42.5° | 279 | 452 |

Group cones would need four times the blocks to save a further fifth of the groups. Rounded splits need every cell to begin a word, and gain 7%.

## Steps

| Step | Mixed, 5 million, µs before and after | Gain by itself |
|---|---|---|
| Word cones, seeds from the best words, stage 3 by words, interleaved axes | 321, 254; with AVX-512 283, 231; on 15 million 366, 267 | 1.25 to 1.37; unfiltered 1.5 |
| Seeds scored once, and short loops for the misses of hits and row tests | 224, 210 | 1.07 |
| Stage 4 with the current limit, slot filters by word, a range table for direct scoring | 228, 199 with the previous row | 1.07 |
| Ten terms in a bucket | 138, 139 | None in time |

The parts of the first step were not timed apart. Their shares of the unfiltered profile, times its mean, give these rough figures in µs:

| Part | Before | After |
|---|---|---|
| Projection | 17 | 10 |
| Ranking, with the word cones, and lookups | 18 | 22 |
| Stages 1 and 2 | 50 | 23 |
| Stage 3 | 74 | 47 |

- The projection multiplies 16 axes at a time without horizontal sums. The code is shifted to be unsigned, so AVX2 needs three instructions instead of six.
- A quad's bound is the tangent at its tile's cone, instead of a square root. That scores 7% more quads.
- The filter plan's limits were measured again on 15 million rows. Direct scoring took 299 against 349 µs at 0.02%, and 583 against 365 at 0.05%. A conjunction's slots took
  577 against 757 at 0.2%, and 819 against 646 at 0.5%. Four times the value for masks during seeding gained 4% to 6% on wide filters, and the other constants nothing.

## Against 0.2.0

One layout of 30 million rows, against six of 5 million with filtered searches divided by shard, as 0.2.0 did. Medians and ranges of three alternated runs, in µs:

| Workload | 0.2.0 | Now | Gain |
|---|---|---|---|
| Mixed | 1,071 (935 to 1,115) | 316 (262 to 352) | 3.4 |
| Mixed, AVX-512 | 625 (618 to 658) | 204 (203 to 209) | 3.1 |
| Mixed, both given the k-th distance | 441 (428 to 445) | 191 (179 to 192) | 2.3 |
| Conjunctions | 2,773 (2,366 to 2,794) | 529 (511 to 657) | 5.2 |

That includes the earlier steps and the shared layout. The p99 of the mixed searches fell from 5.6 to 1.7 ms. 60 million rows were not measured.

## Through HTTP

One shard of 5 million was not measured through HTTP. One of 1 million was, at 800 searches/s with writes, with all servers and the client on four cores of the busy machine. These are
µs of the node's whole processor time per search, background work included, in three alternated runs of 4 s. The third new run also had 100 answers checked, all of them right.

| Workload | 0.2.0 | Now |
|---|---|---|
| Mixed | 842, 864, 829 | 775, 798, 928 |
| Stale model | 890, 804, 887 | 820, 734, 947 |
| k = 100 | 1,602, 1,576, 1,519 | 1,544, 1,427, 1,490 |
| Conjunctions | 1,138, 1,080, 1,093 | 922, 848, 1,023 |

Only conjunctions gained beyond the noise. The index takes about 200 µs even for 5 million rows, so most of that time is outside it, and was not profiled. k = 100 adds about 700 µs,
where the index alone adds 240 on 5 million rows. Four cores allow 333 µs for 12,000 searches/s, so profile the node's other work next, starting with the texts of the hits.

## Memory

Of a row's tile map entries, 13.8 have one lane, 4.2 two, 2.9 three or four, and 3.5 more. A row adds 0.96 terms to its partition's table.

| Format | Bytes a row, 5 million |
|---|---|
| A code byte for each tile, and whole bytes of lanes | 159.6 |
| Two flag bits for each tile, and lanes of 6 bits. A tile's offset is three population counts. | 150.0 |
| Ten terms in a bucket, with the sizes of their lists instead of offsets and counts | 145.2 |

A layout of 30 million rows takes 139.6. The partitions keep their tables. With references in the directory, merges would still need each partition's keys, so I
estimated the same saving of 4 to 5 bytes, and a damaged directory would have stopped all searches.

## What failed

- **Masks instead of losses for essential terms,** which no row of a tile can lack, with the quads' bounds only for the survivors. I expected a third of stage 3. Its share
  of the profile went from 25% to 23.5%, and seven workloads showed no gain. Decoding the lanes is most of the loop, and more tiles reached its end.
- **Spreading the prefetches of groups** over the arithmetic: 192 µs either way. So was prefetching into the first-level cache.
- **Other sizes for seeding and batches.** Halving or doubling each changed the time by at most 3%.
- **Narrower cones from more work.** On 3 million rows, five times the steps towards a word's center saved 1% of the groups. More steps for tiles, twice the passes or
  partners of the refinement, and refining towards the smallest cone's center each saved at most 2.4% of the tiles.
- **Balanced k-means on the tiles' centers,** to regroup them into the words and groups of each range. I expected a fifth fewer groups. On 12 million rows it saved 5% of
  the words and groups, which was within the noise in time, for 110 lines.
- **GCC 12 deleted a call.** With AVX-512, it addressed the stores of `start_tiles` from a null base, took the function for pure, and the search crashed. Kernels that
  are not inlined now have `noipa`.

## Next steps

On 30 million rows, stage 3 takes 23%, stages 1 and 2 20%, ranking and lookups 18%, and filters about 20%. Each idea below is an estimate of 2% to 8%.

- Decode the lanes of four or eight tiles at once with vectors.
- Rank cells instead of ranges, from an array of the layout, so that a search does not touch every partition.
- Under a mask with about one row a tile, score that row's coordinates instead of its group's cones.
- Keep the bins of each run, for 0.7 bytes a row, and test a match on those before its attribute tables. Keep the seeds' masks for the scan.
