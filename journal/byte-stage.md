# Tighter boxes, and stage 1 in bytes

This continues [scan-kernels.md](scan-kernels.md).

**Problem.** The scan alone took nearly all of the 667 µs that 6,000 searches/s leave on four cores. A simulation with exact arithmetic
let 31% of the tiles through the boxes, and the kernel 50%, while the ratio was only 1.3 in the other stages.

**Choice.** Boxes over four bytes with uncapped gaps, stage 1 in bytes, and 40 axes in stage 3. That costs 3 more bytes a row.

All figures are for 5 million mixed passages, 72 searches in flight, and four Zen 5 virtual cores. The same code gave 4,200 to 7,900
searches/s within minutes, depending on the host. So variants alternated in one process, every 600 to 1,500 searches, and the figures are medians.
Unless stated, they are for model format 2 and keywords and clauses.

## Each change by itself

| Change | Before | After | Kept |
|---|---|---|---|
| Halve one factor of a box's squared gap, instead of capping it at 127 | 50.4% of the tiles pass; 4,917/s | 40.8%; 5,080/s | Yes |
| Stage 1 in bytes, and 32 axes in stage 3 instead of 48 | 4.1% enter stage 2; 5,080/s | 3.6%; 5,257/s | Stage 1 |
| Prefetch into the first-level cache, 64 codes ahead (mixed) | 3,420/s | 3,698/s | Yes |
| Boxes over 4 bytes instead of 16, with the axes in the prefetch stream | Boxes 40 µs; 40.0% pass | 17 µs; 41.7%. With format 1, 48% instead of 43% | Yes |
| 48 axes in stage 3 instead of 32 (format 1, mixed) | 8,528 candidates; 2,452/s | 3,092; 2,719/s, at 8 more bytes a row | 40 |
| Prefetch listed rows while reading the bitmap (2% filter) | 1,621/s | 1,757/s | Yes |
| Compare only the first cache line of a listed row at first | 1,554/s | 1,621/s | No |
| List the rows of a 3% filter, and of a 5% filter | 1,061 and 1,222/s | 1,412 and 931/s | Up to 3.6% |
| No exhaustive scan for off-topic, and for other-language queries (one run) | 1,232 and 1,549/s | 1,510 and 1,360/s | Its threshold rose by 30% |
| Clusters of 6,500 rows (mixed) | 2,867/s | 2,606/s | No |
| A finer packing step | 391 candidates | 432 | No |
| Seed from half the clusters and fewer rows (keywords; mixed) | 5,290; 2,867/s | 5,396; 2,762/s | No |

With AVX2, the version with 32 axes gave 2,490 searches/s against 2,180.

## Other bounds

Percent that survive, simulated with exact arithmetic on about 55 clusters, for keywords and clauses / all query kinds.

| Bound | Rows | Groups of 32 rows |
|---|---|---|
| 15 axes and the residual norm | 3.0 / 10.6 | 9.4 / 21.1 |
| 13 axes and three norms of bands of axes | 3.6 / 10.8 | 10.7 / 22.1 |
| 31 axes | 0.46 / 2.8 | 2.4 / 9.3 |
| 31 axes and four norms of bands | 0.37 / 2.1 | 2.2 / 8.2 |
| 63 axes | 0.014 / 0.094 | 0.21 / 1.2 |

A ball around a tile's mean lets 34% through, against 31% for its box. Tiles from balanced two-means splits save 3% of stage 1, and cost 7% more
of stage 0. Sending the pairs that lie deep inside a box straight to stage 1 would save about 2% of a mixed search.

Product quantization with `vpermb` lookups was estimated, not built. A lookup with its addition takes 0.22 ns and a dot product 0.17 ns. But its
error is multiplied by the whole query, whereas the residual of exact axes meets only the query's residual. So a lookup is worth about 1.1 axes.

## What limits the scan

With each chunk read into the cache beforehand, the stages ran only 3 to 25% faster, so the prefetch stream hides most of the memory. A run of pairs costs
about 12 ns to start, which is 4 core-ms a pass. With 96 mixed searches in flight, a pair of stages 0, 1 and 2 took 4.4, 5.8 and 8.0 ns, where
their dot products alone take 2.8, 3.1 and 3.1 ns on an undisturbed core.

## Wrong guesses

- Stage 1 in bytes has 20% fewer vector instructions, and was expected to be a third faster. Its time did not change; the gain is in the later stages.
  In isolation the loop takes 4.0 to 4.4 ns a pair, with one or two chains, with up to four queries an iteration, and without storing its sums.
- A first profile showed each stage at a third of its loop's speed. It was taken at 10 kHz, and the rate without it was nearly twice as high. Profiles at 1 kHz agree with the rates.
