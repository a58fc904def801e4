# The latency simulator

## Problem

Tuning the fan-out on real machines was expensive, and runs differed twofold, so a regression looked like noise.

## Parameters

| Parameter | Value | Source |
|---|---|---|
| Round trip of the links | 1.9 ms, varying between machines | A TCP echo between eight small machines: medians of 1.1 to 3.2 ms |
| A message, at each end | 55 µs and 8 ns a byte, 28% of it in one thread | `fan_out_floor`; a bulk transfer cost 2 to 11 ns a byte |
| The host's work per message, charged to the machine's quota | 100 µs | Inferred; see below |
| Speeds | σ = 0.15 between machines, and 0.22 for one core per 100 ms | The release's capacity runs; a spin loop |
| Stalls | 1.5 ms on average, every 500 ms, or 120 ms with one core | The spin loop's gaps; the 500 ms is an estimate |
| Their spread | σ = 1.3 | **Fitted** to the width runs |
| The release's scan, per 5 million rows | 24 ms a pass and 0.56 ms a query | Its index benchmark at 16 to 256 queries in flight |
| Its off-topic queries | 27 ms more a pass and 1.8 ms a query | Both **fitted** to the slice and depth runs. The roofline's 53 and 2.1 ms were 45% too slow. |
| Today's scan | 21 ms a pass; 0.63 ms a query, or 2.65 ms for a far one | Halfway between the index benchmark on quiet and on busy hosts |
| A mixed query on a small shard | 28 µs besides its rows | Added after the real width run, from its nodes' utilization |
| Handlers, text reads, wake-ups and writes | | Estimated from the release's profiles |

The first version matched the depth runs within 16% without any fitting, but its p99 on 400 machines was 41 to 61% too low. The echo's p99
was 2 to 6 ms on idle machines, but 12 to 16 ms while all cores spun, and the spin loop then stopped for up to 22 ms at a time. That fits a quota
per 100 ms which also counts the host's packet work. With the quota and the measured stalls, the gap closed.

## Calibration

Errors against the nearest measured value, as medians of three seeds of 10 s. The model of the release has no admission control or
failure handling, so its storms, overloads and lost machines are not reproduced.

| Runs of `41f7d39` | p50 | p99 |
|---|---|---|
| Slice, five rates | −12 to +8% | −23 to −15% |
| Depth, ten runs | +4 to +18% | −8 to +17% |
| Width, four rates | −19 to 0% | −20 to 0% |
| One machine; one shard, without and with a write burst | −15 to −2% | −18 to 0% |

## Predictions against later real runs

| Run of the new design | Simulated p50, p99 in ms | Real |
|---|---|---|
| Slice, 2,000/s | 27, 41 | 35, 57 |
| The same with `spread` | 21, 37 | 27 to 29, 43 to 48 |
| Slice, 3,000/s | 32 to 35, 45 to 49 | 43, 66 |
| The same with `spread` | 24 to 27, 35 to 44 | 41 to 44, 88 to 109 |
| Slice, answers/s of 6,000 offered | 4,300 to 4,600 | 3,080 |
| Width, 6,000/s, before the 28 µs were added | 28, 40 | 52 to 68, 184 to 229 |
| Width with today's defaults, after that | 46 to 49, 116 to 156 | 50, 83 |

The real slice saturates earlier, as the scan costs of busy hosts would predict. So the gain of `spread` was real at 2,000/s, and reversed at 3,000/s.

## Designs compared

Unless a range is given, one seed of 2 to 6 s, with the model as it was at the time.

| Cluster | Change | p99, ms | Verdict |
|---|---|---|---|
| Width | Each slice sends its expected share of texts, and the gateway fetches the rest | 144, 11% refused | 48,000 fetches/s saturate the gateways. |
| | Slices send nearly all winning texts, in one reply | 41 to 48 | Kept |
| | Fetching before a slice's last reply | | 75% more fetches for 0.5 ms. Removed. |
| | A fixed standby takes a lost or slow aggregator's slice | 121 to 159 | Led to aggregators that take turns |
| | Successive turns prefer different replicas | 134 and 151 to 97 and 168 | A wrong guess: no clear gain |
| Slice, 3,000/s | `fewest-nodes` to `spread` | 45–50 to 35–44 | A node pays one pass, not three. Kept for few large shards. |
| | A shard leaves its primary at 1, 1.5 or 3 times the latency | 44–51, 35–44, 39–57 | 1.5 stays. |
| Fleet, 3,000/s | `fewest-nodes` to `spread` | 80–94 to 57–77 | Not the default: 165 with one node lost |
| Fleet, with a cheaper scan | Hedge budget of 0, 0.05 or 0.2 | 86, 65, 68 | 0.05 stays. |

A first radius from a sample was not built. A thirteenth of the fleet would give its 80th distance, which speeds the scan by a quarter, but costs
a round trip and a pass.

## The targets are missed

At 6,000 searches/s a node of the 400 needs about six of its eight cores for
the queries alone, and a pass over three shards then takes 63 ms divided by the cores that are left. Every search waits for the slowest of 133
groups. With 16-core nodes, `spread` and an assumed 0.3 ms network, p99 is 35, 35 and 69 ms.

A storm of 30 shards at 3,000/s with `spread` refuses nothing and excludes no healthy shard, but p99 is 133 ms. Its 13 s are an input: 35
core-seconds a replica. On 240 nodes, even 500 searches/s take 55 to 65 ms, or 45 to 53 ms with `spread`.

Two runs of 4,000 nodes at 3,000/s were stopped unfinished after 14 minutes. With default options the simulator's memory kept growing, which
suggests growing queues; the cause was not examined.

## With the cheaper scan

The sections above describe the earlier costs. A pass now takes 12 ms, and a query 0.56 ms or, if far, 1.85 ms. The shards of a request share their k.

A profile of the unfinished 4,000-node run showed mostly retries. An aggregator that merely waited for its nodes counted as silent, so the gateways repeated
their searches on the same nodes. It now has to miss a probe. With that, a calendar queue and fewer map lookups, the run finishes; it had taken 450 MB when sampled.
These were not measured apart.

| Change | Fleet p99, ms | Verdict |
|---|---|---|
| `spread` at 4,000/s | 63 to 50; with a node lost, 66 to 71 | Now the default with a gateway for every 16 nodes, since it doubles the messages. |
| Queries a quarter cheaper at 6,000/s, as with a first radius that costs nothing | 103 to 75; with `spread`, 86 to 46 | An upper bound |

The first radius was not built. A sample round adds a round trip and a pass, 15 ms or more, to every search, so it could help only a saturated fleet, and
would not reach 40 ms. Early replies cannot supply it, because all arrive at about the same time. Exchanging the seeds' distances during the pass is untried.

## Calibration of the shorter path

The model of release `41f7d39` and its 22 runs were removed with the path that they described; `5c69bda` has them. The new runs are those of
[threshold-first.md](threshold-first.md), with 150,000 passages a shard and a time slot of 5 ms. Each cell has p50 and p99 in ms.

| Searches/s | Real | With the earlier network | Fitted |
|---|---|---|---|
| 200 | 21, 33 | 12, 22 | 23, 34 |
| 2,000 | 31, 56 to 60 | 20, 32 | 31, 49 |
| 2,000, with a slot of 3 ms | 26, 48 | 16, 27 | 27, 41 |
| 3,000 | 38, 74 | 24, 37 | 38, 59 |
| 6,000 | 46, 86, with 38% refused | 37, 65, with none refused | 49, 93, with 39% refused |

Four values were fitted to these same runs: a one-way delay of 1.15 ms instead of 0.7, a jitter of 0.7 ms instead of 0.25, 14 ns a byte instead of 8,
and 150 µs for a query on one shard, where the middle column has a guess of 110. The fault tests keep the earlier network, so that their limits mean
what they did.

The fitted model then chose the time slot. On 201 nodes at 3,000 searches/s, slots of 3 and 5 ms gave a p99 of 49 and 52 ms with 12 gateways, but 88 and
50 ms with eight, whose requests reached the pacer's limit. So the slot grows with the nodes for each gateway, at a rate that [real runs](threshold-first.md#on-201-nodes) then corrected. Two, three and four slices gave 49, 47 and
46 ms there, and 61, 63 and 79 ms at 6,000 searches/s.
