# The variance exponent

**Problem.** Contrastive training spreads variance over all 128 dimensions, and exact pruning needs it in few. The projection
scales each principal axis by its variance to a power. Search had to stay as fast as with format 1.

## The curve

One model, fitted on all passages before the last changes to plurals and hashed rows, with only its projection varied. Speed is
`search_benchmark` of 41f7d39 on one million spliced passages and the mixed profile's queries with k = 10 and no filters: three
alternating runs on four cores of a shared AMD EPYC (Zen 5) virtual machine.

| Exponent | ACORD | CUAD | MAUD | Their mean | Re-ranked | STARD | Percent of pairs in stages 0 to 3 | Searches/s |
|---|---|---|---|---|---|---|---|---|
| Format 1 | .546 | .400 | .278 | .408 | | .085 | 51, 22, 12, 3, and 19 exhaustive | 7,100 to 8,230 |
| 0 | .632 | .465 | .587 | .561 | .582 | .432 | 75, 48, 32, 9, and 13 exhaustive | 5,820 to 6,090 |
| 0.25 | .640 | .463 | .569 | .557 | .579 | .430 | 84, 44, 25, 6 | 7,770 to 7,930 |
| 0.4 | .641 | .456 | .541 | .546 | .571 | .428 | 82, 35, 18, 3 | 8,840 to 9,760 |
| 0.45 | .641 | .458 | .534 | .544 | .571 | .426 | 80, 32, 15, 3 | 8,800 to 9,640 |
| **0.5** | .632 | .454 | .522 | .536 | .566 | .425 | 79, 30, 14, 2 | 9,350 to 11,340 |
| 0.55 | .636 | .454 | .511 | .534 | .566 | .420 | 77, 27, 12, 2 | 10,010 to 12,440 |
| 0.65 | .630 | .444 | .487 | .520 | .559 | .415 | 74, 22, 9, 1 | 12,130 to 12,360 |

Format 1's speed is that of another fit, the one used for the release's benchmarks. At five million passages, with format 2
fitted on the benchmark's sources:

| Queries | Format 1 | Exponent 0.5 |
|---|---|---|
| Mixed, k = 10 | 2,360 to 2,640/s | 2,990 to 3,710/s |
| Without off-topic queries | 3,400 to 3,650/s | 4,290 to 5,110/s |
| Mixed, k = 1 with its distance known, one run | 4,590/s; stages 49, 19, 10.5, 2.4 | 3,840/s; stages 57, 17, 8.1, 1.4 |
| That without off-topic queries | 5,460/s | 5,410/s |

## Other shapes

Clamping the variances before the power, on an earlier model. Limits are multiples of the mean variance.

| Exponent | Limits | Mean of the three sets | Stages |
|---|---|---|---|
| 0.4 | None | .525 | 73, 25, 12, 2 |
| 0.5 | None | .513 | 68, 19, 8, 1 |
| 0.5 | At least 1 | .524 | 73, 27, 14, 4 |
| 0.5 | At most 3 | .521 | 73, 24, 10, 2 |
| 0.75 | 0.5 to 2 | .526 | 73, 22, 8, 1 |
| 1 | At most 1 | .541 | 79, 35, 16, 2 |

None is clearly off the plain curve: the axes that help the boxes are the ones that cost MAUD.

## Decision

0.5. At k = 10, 0.25 would match format 1. But a large fleet gives each shard a tight threshold, where stage 0 dominates,
and there 0.5 only draws level; the single mixed run was slower. Larger values leave no margin above a mean of 0.52.
Training [against neighboring passages](embedding-generalization.md) later needed 0.54 for about the same pruning.
