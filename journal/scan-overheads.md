# The fixed costs and inner loops of a scan

## Problem

Over 2 billion passages a search took 28 core-ms, of which 22.7 were on the scan threads. A quarter of release 0.2.0 is 23 in all, so the scans had to lose 22%.
**They lost 18% in the harness below.** Nothing here was measured on Zen 3.

## Method

One process held one layout of 30 million rows, which is half of a fleet's node, and loaded builds of the search as shared libraries. It alternated them in blocks of 100 queries on one thread, and took each query's
median thread time of three passes. All hits of all builds were compared, and were equal. The builds were GCC 12 with the AVX2 kernels, on a very busy Emerald Rapids virtual machine. There were no writes or texts.

The 3,000 mixed queries were asked as of one group in 32. A query's threshold came from a bounded search of the same rows for three quarters of the sample's rank, with three quarters of its budget, since the sample has 40 million rows.
So it is not independent of the layout. It left 1.3% of the queries without a threshold, and the fleet 2%.

## Results

| Mean µs, three runs | Before | After |
|---|---|---|
| 30 million, with thresholds | 259, 256, 258 | 214, 211, 212 |
| Its p99 | 1,950, 1,967, 1,975 | 1,723, 1,752, 1,807 |
| Its unfiltered queries, conjunctions and walls, first run | 173, 645, 394 | 140, 551, 303 |
| 30 million, without thresholds | 391, 389, 382 | 338, 339, 334 |
| One shard of 5 million, with the profile's own k | 214, 213, 212 | 200, 201, 201 |
| The same with k = 100 | 486, 476, 470 | 464, 452, 444 |
| The same with only conjunctions | 401, 413, 420 | 386, 403, 407 |

Each step below is from one run with thresholds. Equal builds differed by up to 2% within a run.

| Step | Before and after, µs |
|---|---|
| Ranking reads an array of 32-byte range summaries, and lists ranges with masks instead of single words. It had read two cache lines of every partition. | 251, 234 |
| Stage 1 is unrolled for five terms, stage 2 uses fused multiply-adds, and stage 3 has one saturating budget for a row instead of a loss and its maximum | 234, 221 |
| Bitmaps of conditions are prefetched | 232, 231; conjunctions 618, 596 |
| A filter gets the plan of a conjunction only if its first condition keeps four times the rows of all; stage 3 is prefetched a chunk ahead | 228, 222; walls 374, 326 |
| A first batch of 48 words instead of 16 under a threshold | 224, 221. Without a threshold it lost 1.5%. |
| Loops by term for the lists' locations, and by form for a direct scan's term tests | 225, 223, which is within the noise; a range of 0.01% 217, 211 |
| Undecided values are checked for each snapshot instead of each segment, and the deleted prefetches below are restored | Not timed apart. The check was 1% of the profile. |

**GCC deletes the calls of a function that only prefetches,** unless it has inlined it first. Comparing the assembly with and without a barrier showed seven missing prefetches or calls, in the attribute tables and
the selection of runs. `index/prefetch.h` has the barrier.

## What stands in the way

A query with a threshold now does this on average:

| Work | Count | Share of the time | ns for each |
|---|---|---|---|
| Projection | 1 | 5% | |
| Partitions, and their posting lists | 56, 226 | 10% with the ranking | |
| Words in stage 1, and those with a group left | 452, 252 | 13% | 62 |
| Groups in stage 2, and those that pass | 635, 287 | 10% | 33 |
| Tiles in stage 3, and their postings | 606, 1,182 | 24% | 43 a posting |
| Conditions applied to blocks, and their positions | 12, 6,000 | 11% | |
| Direct scans | | 8% | |

No function has over 15%. With all of its data in the cache, an unfiltered query took 119 µs instead of 154, so even free memory would gain less than a quarter here. A posting takes 76 instructions and a group about 110.
The rest of the gap to the memory floor is the number of tiles that have the query's terms in different rows, which only more bytes for each posting or a tighter threshold would lower.

## What failed

| Idea | Result |
|---|---|
| Read a partition's terms by the size of their lists, or by size over a power of the weight | 1,146 to 1,156 postings instead of 1,182 |
| Other constants for the filter plan: eight of them, by factors of two to four | All within the noise |
| No masks from runs for conjunctions | At 0.12%, 1,366 µs instead of 1,037 |
| Direct scans up to 0.3% | At 0.2%, 1,480 µs instead of 1,197 |
| No word cones in a direct scan of few rows | No gain |
| `-fschedule-insns`, `-mtune=znver3`, `-O2` or Clang for the kernels | 208 to 212 µs against 211 |

## Next steps

1. **One layout for a node,** as [shared-layouts.md](shared-layouts.md#next-steps) designs it, is the largest remaining step.
2. **Conjunctions of 0.1% to 0.3% got no threshold,** because listing their slots exceeds the sample's budget. They take 1.2 ms, of which that list is 13%, so limiting it by a first direct scan would gain under 1% of the mixed time.
3. Under a mask with one or two rows a tile, exact coordinates could replace the quads' bounds. I estimate 2%, at the price of more pages.
4. Memory is unchanged. [node-peaks.md](node-peaks.md#next-steps) has steps for 4.5 bytes.
