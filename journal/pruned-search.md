# Exact pruned search

**Problem.** The exhaustive scan gave about 650 answers/s through HTTP over 5 million passages on four cores
([baseline.md](baseline.md)). The target was 4,000, and the aim 10,000.

**Choice.** A secondary index of clustered 64-byte sketches along each cluster's own axes, filtered in three
stages, on a circular scan. [sketch-stages.md](sketch-stages.md) continues this entry with the present sketches, which
[docs/internals/index.md](../docs/internals/index.md) describes.

All figures are for the 5-million corpus and the keyword and clause mix, on AMD EPYC (Zen 5) virtual cores.
Rates come from `search_benchmark` on four cores of a machine that other jobs kept at a load of 20 to 150, where
equal runs differed by up to 20%. So the shares of surviving pairs, which vary only with the clustering (about
5%, and 10% for candidates), decided wherever they could. The code of the losers is in
[experiments/pruning](../experiments/pruning/README.md).

## Roofline

| Limit of one core | Measured | Consequence |
|---|---|---|
| `vpdpbusd` on 512 bits | 5.2 to 5.8 billion/s (2 per cycle) | One dimension of all rows costs 14 µs per query |
| The same with a broadcast operand | 4.7 billion/s | The limit of stages 2 and 3 |
| Sequential read | 12 GB/s | A pass over the codes takes 53 core-ms, and over the sketches 32 |
| Random read of a code, prefetched | 13 to 20 ns | 0.1% of the rows cost 80 µs |

10,000 queries/s leave 400 µs per query, of which the node's other work takes over 100. That is about 20
dimensions per row at the peak rate, with nothing for memory or bookkeeping.

## Which bound

`bound_survival.py`, with the true tenth distance and no rounding. Percent surviving, keywords / clauses.

| Bound | Blocks after 16 dimensions | Blocks after 32 | Rows after 64 |
|---|---|---|---|
| Code dimensions and the norm of the rest | 57 / 26 | 30 / 10 | 4.0 / 0.73 |
| The same on the residual from one of 2,048 centroids | 22 / 16 | 10 / 6.1 | 0.63 / 0.18 |
| The same with the centroid's direction as one more axis | 17 / 14 | 7.9 / 5.3 | 0.40 / 0.14 |
| That with 16,384 centroids | 15 / 12 | 6.7 / 4.8 | 0.31 / 0.14 |
| **Principal axes of each of 2,048 clusters** | 13 / 9.3 | 4.4 / 3.0 | 0.097 / 0.051 |
| The same with 16,384 clusters | 9.1 / 7.8 | 2.7 / 2.2 | 0.029 / 0.024 |

- No bound skips many whole clusters: the angle to the centroid leaves 82% of them, and 71 to 75% of 16,384.
  Eight times as many clusters cost eight times the projection of each query, for a quarter fewer blocks.
- Axes about the origin beat axes about the centroid, because the centroid's direction, which separates far
  queries best, has almost no variance within the cluster.
- These keyword queries are much harder than those behind the design's estimate: 18% of rows survive 32 code
  dimensions, against 6%. They are random words of a passage, often rare ones. The generator was fixed before
  any of this was measured, and was left alone.

Local axes cannot be stored in place of the codes, so the layout is a second copy of 78 bytes a row. In return the
row store never moves, and a selective filter reads two cache lines per row.

## Each change by itself

| Change | Before | After | Kept |
|---|---|---|---|
| Layouts with 61 axes of 8 bits, never falling back | 1,800 queries/s | 2,100 | Yes |
| Split tiles by the first coordinate and the residual norm first | 56% of blocks pass the box, 15% stage 1 | 45%, 13% | Yes |
| 88 axes, 56 of them in 4 bits, in the same 64 bytes | 0.24% candidates (simulated) | 0.08% | Yes |
| That, with row masks stored at fixed addresses and the row above | 2,100 queries/s | 3,050 | Yes |
| Two panels per load of an axis | 150 µs of projection | With the next row: 90 | Yes |
| Clusters of 5,000 rows instead of 2,500 | 13.4% pass stage 1, 0.111% candidates | 14.1%, 0.132%, half the projection | 4,000 |
| Seed from 3, 12 or 40 clusters per unit of relative distance | 0.126% candidates | 0.111%, 0.108% | By index size |
| Rank seed rows as if residuals were not parallel | 0.123% candidates | 0.103% | Yes |
| The true tenth distance as the seed: the limit of any seeding | 0.103% candidates, 5.7% pass stage 2 | 0.081%, 5.1% | |
| 4-bit step of 0.33, 0.42, 0.52, 0.65 deviations | | 0.114, 0.111, 0.128, 0.152% candidates | 0.39 |
| Exhaustive scan for off-topic queries | 450 queries/s | 1,580 | Yes |
| Prefetch candidates during the next cluster's arithmetic | 3,050 queries/s | 2,700 to 3,250 | No |
| Touch all pages of a cluster first | 3,800 queries/s | 3,150 | No |
| A copy of the codes in cluster order, four alternating runs | 3,600 to 4,190 queries/s | 3,920 to 4,300 | No |
| Cluster by best-fitting 15 axes (250,000 rows) | 73% of blocks pass one axis, 24% pass 15 | 81%, 21% | No |
| Split tiles along principal directions | 45% pass the box, 13.5% stage 1 | 51%, 13.8% | No |
| Axes that also fit the queries, weight 0.3 | 45.4, 13.6, 5.9% enter the stages | 42.2, 14.5, 6.5% | No |

The circular scan does not change the work. It shortens the worst wait from two passes to one and a quarter. Its
gain was not measured apart from the seeding that landed with it.

In the rows on cluster-ordered codes, principal directions and query-weighted axes, a mistake in the benchmark left the fallback to the exhaustive scan
on in runs meant to have it off. It takes 1 to 3% of the queries, in both arms of each comparison.

## Wrong guesses

- The first version was expected to give 9,000 queries/s. It gave 2,100. Candidates were 0.33% of the rows, not
  0.075%, for two reasons. Rounding to bytes alone doubles them. And the mean is set by a tail that 200 sample
  queries had hidden: 1.5% of the queries, such as three Italian words, make 60% of the candidates, up to 2
  million each. The median query has 800. That tail also sets the p99, since all searches of a pass wait for it.
- 88 axes were expected to cut candidates tenfold, as they do without rounding (0.010%). With
  rounding that is 0.04%, and with 4 bits 0.08%: at this depth the slack matters more than the residual.
- A prefetch that misses the TLB was assumed to be free. It stalls retirement, so spreading prefetches among the
  arithmetic only moved their cost, and a burst overlaps the page walks better.
- Page walks for candidates looked like a third of all time. Codes in cluster order remove them, yet gained 6%.
  That did not justify holding all codes twice during a build.
- Pruning was assumed to pay at any size. At 73,000 real passages it is slower than the exhaustive scan, and at
  500,000 it was 9% faster, because the tenth distance grows and seeding is a fixed cost. Hence the minimum of
  400,000 rows.
- GCC 12 spilled the accumulators of the exhaustive kernel because of a call in the rare match path: 0.9
  against 1.7 billion comparisons/s. A longer prefetch into the second-level cache then gave 2.25.

## Through HTTP

The index alone reaches 3,300 to 4,100 queries/s with 128 in flight, and the node about 3,000. But the capacity at
p99 ≤ 50 ms is only 1,300 to 1,440, where the p50 is near 20 ms. The tail was not profiled. The likely cause is the
hardest queries: each adds 10 ms or more to the pass that all others share. Tuning went by the index's mean rate,
and the p99 through HTTP was measured too late to act on.

The 50% filter was expected to cost a tenth, as the shares of the stages suggest, and cost 38% in one run of the
index alone. That was not profiled either. Each candidate looks up its segment's bitmap in a hash table.

## What is left

Stages 1 to 3 execute 1.4 million `vpdpbusd` per query and the projection 0.2 million, which is 280 µs at the
peak rate, against about 950 µs measured. So this bound cannot reach 10,000 queries/s on four such cores. Ideas
that were estimated but not built: carrying scores from stage to stage (3%), a finer scale for the last stage
(4%), unpacking by table lookup (2%), and replying per query, so that the hardest 0.5% could run late without
holding up the others. A model with a steeper spectrum would help every stage.
