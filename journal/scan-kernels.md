# The scan's kernels on mixed traffic

This continues [sketch-stages.md](sketch-stages.md).

**Problem.** With [one pass for all searches](scan-scheduling.md), an undisturbed core spent 710 µs on a keyword or clause query and 1,180 µs on a
mixed one, with 96 in flight. The targets leave 670 and 1,330 µs for the whole node.

**Choice.** A quantizer step per row, projection of stages 2 and 3 only for the queries that reach them, and a 16-bit stage 0 for AVX2. Together
they gain about 6% with AVX-512 and 60% with AVX2. No design was found that halves the cost.

All figures are for 5 million mixed passages with model format 1, on four Zen 5 virtual cores of a busy host, where everything takes about 1.4
times as long as above. Variants ran alternately, and equal runs differed by 7%. Times are per keyword or clause query.

## What the bounds allow

Percent of blocks that survive, simulated on 80 clusters with exact arithmetic and the true tenth distance, for 64 queries of each kind.

| Axes | Keywords | Clauses | Questions | Off-topic | Other language |
|---|---|---|---|---|---|
| The tile's box | 42 | 37 | 74 | 82 | 71 |
| 15 | 11 | 6.7 | 30 | 63 | 47 |
| 31 | 2.8 | 1.4 | 9.9 | 43 | 30 |
| 63 | 0.26 | 0.07 | 0.5 | 10 | 6.5 |
| Clusters with any row left after 15, 31 and 63 | 60, 29, 5 | 30, 13, 2 | 82, 54, 12 | 92, 88, 74 | 92, 84, 55 |

The rows that survive a far query are outliers of their cluster, which four bits with a fixed step clamp. For off-topic queries, 0.166% of the rows
were candidates with that step, 0.047% with one per block, and 0.034% with one per row.

## Each change by itself

| Change | Before | After | Kept |
|---|---|---|---|
| A step per row, and a shift per query | 0.035% candidates; mixed 0.125% | 0.015%; 0.071%. Stages 1 and 2 take 46 µs more, and stage 3 and the candidates 62 less. | Yes |
| Project all packed stages on demand, one query at a time | 123 µs | 142 µs | No |
| Project stages 2 and 3 on demand, in compacted lanes | 128 µs | About 90 µs | Yes |
| Broadcast operands inside `vpdpbusd` | Stages 0 to 2: 449 µs | 556 µs | No |
| Reduce 16 distances at once | 60 µs | 52 µs | Yes |
| Clusters of 8,000 rows | 1,070 µs | 1,056 µs | No |
| Clusters of 2,500 rows | 15.6% enter stage 1 | 15.1%, at twice the time to build | No |
| Split tiles more by the first axis (format 2) | 58.5% pass the box | 55.8% | Yes |
| Seed from half or twice as many clusters | 3,930 searches/s | 3,850, 3,770 | No |
| Prefetch the next chunk during the stages (48 in flight) | 950 µs | 1,000 µs; 974 at twice the rate; 989 with its pages touched first | No |
| Prefetch the current chunk's later stages instead | 1,077 µs | 1,101 to 1,171 µs | No |
| Prefetch the next chunk during projections, boxes and lists too | 989 µs without any | 938 µs | Yes |
| AVX2: even query bytes, so that `vpmaddubsw` cannot saturate | 3,600 µs, of which stage 0 took 1,380 | 2,280 and 520 µs, with 4% more pairs in stage 1 | Yes |

## Where the time goes

The loops of stages 0 and 1 alone take 2.85 and 4.4 ns a pair, against 2.5 and 2.8 for their `vpdpbusd`. With the chunk already in the cache,
all stages take 360 to 470 µs at 48 in flight, and otherwise 600 to 670. Reading the chunks beforehand takes 390 to 490 µs, or 19 to 24 core-ms a pass.
Prefetching hides little of that: a loop that prefetches more slows down by what the later loops gain.

Per block and query, the stages take about 8, 21, 22 and 35 vector operations, and the exhaustive scan 36. `method_choice.cpp` uses these ratios.

## Wrong guesses

- The changes above were expected to gain a third. The loops were already near the limit of their instructions, and each added instruction cost its share.
- The exhaustive scan seemed dispensable, because it only ties with the stages on off-topic queries. But with an unfitted model, 95, 91, 89 and 69% of
  the pairs enter the four stages. It came back as a choice for all searches at once.
- A crash under ThreadSanitizer looked like a stale build. GCC 12 had spilled a comparison mask as 16 bits and reloaded it as 32.
