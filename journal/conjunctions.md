# The cost of conjunctions

## Problem

At full size, traffic of only conjunctions cost 53 core-ms a search in the scan instead of 22, so at 6,000/s the slowest group saturated and 5% were missed. **The changes below take 19% off a conjunction,
and 9% off a mixed search.** That leaves a conjunction at 2.1 times a mixed search. Nothing here was measured on Zen 3, or on a cluster.

## Method

One process held a layout of 30 million rows of the mixed profile, which is half of a large node, and the same rows as a sample of six parts. It loaded builds of the search as shared libraries, alternated them in blocks
of 100 queries on one thread, and took each query's median thread time of three or five passes. The time includes the parsing of the filter. All hits of all builds were equal. The kernels were those for AVX2, on a core of
an Emerald Rapids virtual machine whose other cores were busy. Equal builds differed by up to 2% within a run, and sometimes by 4%. Runs differed by up to 25%.

A query was asked as of one group in 32. Its threshold came from a bounded search of the sample, with three quarters of the gateway's limit, since that has 40 million rows. So the threshold is not independent of the layout.

## Results

The queries of this table were not used for tuning, except to confirm the sample's limit.

| Mean µs, 2,000 queries | 0.3.0 | The new scan | With the sample's new limit |
|---|---|---|---|
| Conjunctions | 590, 512, 480 | 516, 446, 416 | 468, 414, 391 |
| Their p99 | 3,245, 2,806, 2,622 | 2,895, 2,508, 2,390 | 2,842, 2,634, 2,344 |
| Mixed | 210, 222, 202 | 201, 213, 192 | 192, 205, 183 |
| Their p99 | 1,731, 1,833, 1,713 | 1,645, 1,743, 1,567 | 1,554, 1,671, 1,537 |
| Mixed with k = 100, one run | 251 | | 230 |
| Conjunctions and mixed with AVX-512, one run | 491 and 224 | | 388 and 204 |
| The same with AVX2, asked for all hits without a threshold, one run | 806 and 396 | 741 and 385 | |
| The search of the sample: conjunctions | 528, 452, 424 | 480, 464, 449 | 608, 607, 588 |
| The same: mixed | 280, 317, 252 | 289, 306, 253 | 346, 380, 305 |

Small nodes gain nothing. With 2 million and 100,000 rows and no threshold, each kind of filter, k = 1,000 and the portable kernels were within 3% of 0.3.0.

Each change was also turned off by itself, in five alternated passes over all conjunctions. With all of them, the mean was 466 µs and p99 2,546.

| Change | Mean and p99 without it | Where it gains most |
|---|---|---|
| A condition skips the positions outside the remaining tiles with vector lookups | 481, 2,912 | At 0.8% of the rows, 528 to 489 µs |
| A direct scan reads the terms of a row's tile before its coordinates | 480, 2,645 | At 0.08%, 495 to 372 µs, and p99 from 1,816 to 1,216 |
| Masks come from runs if enough words reach the limit, and have only those words | 477, 2,982 | At 0.2%, 1,021 to 850 µs, and p99 from 4,514 to 2,485 |
| Stage 2 prefetches cones 16 groups ahead, instead of stage 1 all at once | 475, 2,731 | Unfiltered searches too: 102 to 99 µs |

The choice of masks had depended only on the filter. But for one conjunction of about 0.1%, masks from conditions took 180 µs with under 300 words to read and 2,381 with over 3,000, and masks from runs 389 and 974.
The rule's constants come from a grid search over 2,100 logged queries. It takes 553 µs for them, and the better plan for each would take 536.

The sample's limit of 250 µs had been chosen on one layout, but a sample has one for each part. With the equivalents of 130, 250, 500 and 1,000 µs and no limit, conjunctions took 416, 378, 351, 352 and 342 µs on the node.
So the limit is now 500. A mixed search costs the gateway 60 µs more here, and 0.4 ms more at p99, and each of 64 layouts 9 µs less.

## The roofline

A conjunction that accepts 0.8% does this on average, in about 450 µs:

| Work | Count | Cost |
|---|---|---|
| Partitions, and their posting lists | 141, 550 | A TLB miss for each list |
| Words in stage 1, and groups in stage 2 | 1,360, 2,950 | About 35 and 15 ns |
| Tiles in stage 3, and their postings | 1,630, 2,000 | About 15 and 20 ns |
| Masks | Up to 17,000 positions a partition | A third of the time |
| Rows that are tested | 12 | 1 to 2 µs, in about ten dependent misses |

**A new page costs about 35 ns even in a loop that only prefetches,** although the layout has huge pages. The samples fall on the first prefetch of each page, so the host probably maps small ones. Such loops are a fifth
of the time here, and [on Zen 3](node-processor-time.md#the-roofline) a page cost 100 ns. No function has over 12%.

Free masks would not close the gap. One narrow condition has nearly free masks, and from 0.1% to 0.6% it took 370 to 425 µs without a threshold, against about 150 without a filter. The rest is the weaker limit: the fifth document
among 0.5% of the rows is as far as the thousandth among all. Given its final limit in advance, a conjunction took 5% less, and given its best hit 27% less.

## What failed

| Idea | Result |
|---|---|
| Prefetch the next batch's posting lists one at a time within stage 3 | 484 µs against 483. The stall only moved, since a walk outlasts the reorder buffer. |
| Read the tiles' terms in every partition of a direct scan | At 0.003%, 167 µs against 130. With eight rows as the minimum it is 134. |
| Direct scans up to 0.4% | At 0.4%, 958 µs against 650 |
| Collect the rows of several batches for one round of tests | 380 µs against 376. The limit tightened later, and 9% more tiles entered stage 3. |
| Widen long ranges to groups of bins, to skip their lengths | 337 µs against 333 |
| Seeds under a threshold; other sizes of batches; other prefetch distances | 367 µs against 356; within the noise; within the noise |
| Bit-sliced codes of numbers and dates, in slot order | Not built. They need 1.5 to 2 bytes a row, and a cache line for each tile and field, for an estimated 10% at 0.8%. |

## Next steps

1. **Fewer pages.** If a term's lists of all partitions were adjacent, a search would touch about a third of their pages. A fifth of the lists that it reads are in nearly every tile, and could wait for stage 3.
2. **One layout for a node,** as [shared-layouts.md](shared-layouts.md#next-steps) designs it.
3. **A tighter threshold.** The time grows with about the 0.3rd power of its rank, so a sample of twice the size should save 10%.
