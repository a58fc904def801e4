# Four stages of centered sketches

**Problem.** With the three stages of [pruned-search.md](pruned-search.md), one replica saturated near 3,000
queries/s but kept p99 within 50 ms only up to about 2,000. The hardest queries left up to 40% of all rows as
candidates, at 35 to 55 ns each, and every search of the same pass waited for them.

**Choice.** Sketches relative to the cluster's mean, with 111 axes in four stages, at 86 bytes a row instead of 78.
Candidates fell from 0.14% to 0.027% of the rows, and to 6.8% for the hardest of 20,000 queries.

Unless a figure says otherwise, it is for 5 million passages and the keyword and clause mix on four AMD EPYC (Zen 5,
2.7 GHz) virtual cores. Other jobs shared the physical cores: one virtual core did between 3.1 and 6.1 billion
`vpdpbusd` a second, depending on the minute. So shares of pairs, and profiles scaled by the projection's fixed work,
decided where they could. Parameters were compared in one process, alternating every 512 queries.

## Where the bound lost

`experiments/pruning/sketch_losses.py`, on 24 clusters. Other samples of clusters move all figures together, by up
to a factor of two.

| Sketch | Percent surviving |
|---|---|
| 15 axes, exact | 6.2 of blocks |
| With rounding | 7.2 |
| With rounding, and axes shrunk by 0.6% about the origin, as before | 8.2 |
| 15 axes, exact, with the residual weighted by the variance to the power 0.1 or 0.25 | 6.1, 7.2 |
| 88 axes, exact | 0.006 of rows |
| 88 axes as before: shrunk, every coordinate rounded, then packed | 0.116 |
| 86 axes, centered, packed from exact coordinates | 0.034 |
| The same with a step per row | 0.029 |
| 126 axes, centered and packed | 0.004 |

Axes of bytes are not quite orthonormal, so they must be shrunk. A row has 88% of its squared norm along the first
axis, and shrinking that part moved more into the residual than the last 40 axes hold. Subtracting the mean first
removes this loss. Weighted residuals and steps per row were not worth their code.

## Each change by itself

Microseconds of processor time per query come from `perf`, at the given number of queries in flight.

| Change | Before | After | Kept |
|---|---|---|---|
| Centering, dot product bound for packed coordinates, fourth stage | 14.0% enter stage 1, 0.14% candidates | 12.9%, 0.027% | Yes |
| One flat loop over a stage's pairs, to avoid mispredicted loop ends (256) | Stages 1 to 3: 310 µs | 519 µs | No |
| Prefetch the cluster evenly during projection and early stages (24, 32, 64, 96) | | 7, 8, 2 and 3% more queries/s | Yes |
| Extend that prefetch to the last stage (32, 96) | 2,026 and 3,425 queries/s | 2,008 and 3,509 | No |
| Prefetch each block into the first-level cache too (48) | 2,624 queries/s | 2,687 | No |
| Prefetch half, twice or four times as far (48) | 2,687 queries/s | 2,466, 2,636, 2,529 | No |
| Two blocks per pair in stages 1 and 2 (96, five alternating runs) | 3,127 to 3,558 queries/s | 3,134 to 3,932 | Yes, within the noise |
| One row mask for those two blocks (96) | Stage 0: 238 to 248 µs | 215 µs | Yes |
| 16, 32 or 64 sectors instead of 8 (96) | 3,299 queries/s | 3,286, 3,252, 3,265 | No |
| Seed from half or twice as many clusters (96) | 3,286 queries/s | 3,323, 3,200 | No |
| Check a 50% filter after the distance, not before (96) | 82% of the unfiltered rate | 88% | Yes |
| Scan threads at nice 10, through HTTP at 2,200/s | Fetch and hand-offs 3.5 ms, p50 20.1 and 22.4 ms | 1.6 ms, p50 22.3 and 22.1 ms | No |

One bit per row now tells that a row is not deleted. Reading its deletion number instead took 44 µs a query through
HTTP, which the index benchmark never showed, because it deletes nothing.

## The tail through HTTP

At 2,500 queries/s, the p99 of single seconds was 34 to 54 ms, but 80 and 125 ms in three of twenty. Two of those
three coincided with a pass over all codes. The engine started one whenever the 16 hardest searches seemed to cost
a little more than it, and then further searches joined because it was under way. Easy queries took part by mistake:
one sampled tile of near-duplicates made them look hard. A second pass now has to pay for its memory and its
comparisons in full, and only hard searches get an estimate. The rule for scanning instead of pruning altogether
first went by the searches' mean cost. Three hard ones among 35 were enough for that, and two seconds in sixty still
had a p99 of 56 and 72 ms. It now goes by the median.

## All changes together

Alternating runs of `281838a` and this design.

| Measure | Before | After |
|---|---|---|
| Capacity through HTTP at p99 ≤ 50 ms, one Zen 5 machine | 1,394, 953, 1,751 | 3,200, 3,632, 4,680 |
| Another | 1,394, 1,543, 1,292 | 3,042, 2,892, 4,123 |
| The index alone, 128 in flight, Zen 5 | 4,147, 4,328, 4,210 | 6,094, 5,069, 4,991 |
| The same on an idle Zen 3 (AVX2), before the last tuning | 1,004, 1,024, 782 | 1,303, 1,440, 1,431 |

The figures through HTTP include the changes to the node and the gateway of [tail-latency.md](tail-latency.md).

## Wrong guesses

- The flat loop was expected to take 9 cycles a pair, from its 17 loads at two a cycle. It took 13 to 15 in the
  first-level cache, and 18 in place.
- Fewer candidates were expected to raise the mean rate by a third. The fourth stage reads seven cache lines per
  pair from memory and takes back half of the saving. The gain is mostly in the tail.
- Even prefetching was expected to hide most of the 26 core-ms that a pass waits for memory. The estimate came from
  running each cluster twice, and the second run probably also gains from trained branch predictors.

## What is left

At 96 in flight, with busy sibling threads, a query takes about 1,100 µs: stage 0 215, stage 1 190, stage 2 120,
stage 3 115, projection 170, candidates 110, boxes and lists 90, and seeding 45. No part stands out. Knowing the true
k-th distance in advance would remove 3 to 12% of the pairs of each stage. Projecting only the queries that reach a
stage is estimated at 5%.

## Layouts during a load

A load of 5 million passages had fallen to 46,000 to 56,000 a second. A profile showed layouts being rebuilt all
through it. They are deferred only while nobody searches, and the scrub and the warm-up check took a scan lease just
to learn the replica's state. Without that, 2 million passages loaded at 97,000 a second instead of 76,000, in one run
each. On two further machines, 5 million took 103 and 96 s before, and 72 and 66 s after.

## k = 100 through HTTP

A profile at 1,000 queries/s (58516f8, Zen 5) had the gateway's core 81% busy. Embedding the hits for the result witness took 36% of
that core, and no other function over 4%. The node's four cores spent 64% on scans and 12% on text reads. Half the rate of k = 10 would
leave 4.2 µs a hit on the gateway, and the witness alone takes 3.6. It guards against drift, so it stays, and nothing was changed.

## A capacity that fell to a third

One machine gave 4,734 queries/s at 58516f8, and 1,439 at 7ca3e93 about 85 minutes later. The first guess was a regression. Both
binaries then ran on the same data and cores at 2,000 queries/s, twice each:

| Commit | p50, ms | p99, ms |
|---|---|---|
| 58516f8, in the first run | 12 | 23 |
| 58516f8, later | 29, 36 | 51, 55 |
| 7ca3e93, later | 22, 23 | 43, 36 |

The plain scan did 2.5, 2.6 and 1.6 billion comparisons/s on three cores at that time. So the host had slowed down.
