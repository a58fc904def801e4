# One tier or aggregators

## Question

Aggregators took 17 ms of a mean 45 in the real fleet of 67 groups. Do they pay at 32 groups?

## Results

Latency simulator, seeds 1 to 3, 2 s each, in ms at the clients. `narrow-fleet` has 32 groups on 640 cores, and assumes a third of today's scan cost. `--aggregation-nodes 999` gives one tier.
The simulator's p99 for `full-size` is about 40% below the real one, so only the differences count.

| Cluster | Searches/s | Aggregators: p50 | p99 | One tier: p50 | p99 |
|---|---|---|---|---|---|
| 32 groups | 1,000 | 22, 21, 23 | 40, 34, 41 | 18, 17, 19 | 36, 32, 35 |
| 32 groups | 6,000 | 28, 26, 28 | 50, 43, 46 | 23, 22, 24 | 47, 41, 42 |
| 32 groups, a node lost | 6,000 | 29, 27, 28 | 53, 43, 46 | 24, 22, 23 | 54, 41, 44 |
| 32 groups | 12,000 | 42, 39, 38 | 85, 85, 64 | 34, 32, 32 | 63, 58, 60 |
| 67 groups | 6,000 | 33, 33, 32 | 57, 68, 61 | 38, 37, 37 | 67, 72, 65 |

Both controls of the bare prototype already exist. A gateway paces its requests at 3,300 a second, beyond which its batches grow, and hedges and retries have a budget. Each row changes one thing
in one tier at 6,000 searches/s.

| Change | p50 | p99 | Requests to nodes/s |
|---|---|---|---|
| 32 groups, none | 23, 22, 24 | 47, 41, 42 | 27,000 |
| A budget of 12% or 100%, instead of 5% | The same | The same | 27,000 |
| No pacing | 23, 22, 23 | 44, 39, 42 | 31,000 |
| No fence (`--no-fence`) | 19, 19, 19 | 39, 35, 36 | 27,000 |
| 67 groups, no pacing | 28, 27, 27 | 49, 55, 51 | 88,000 |

Hedges add only 0.6% at 32 groups, so the budget does not bind. Neither control gains anything here, and neither was changed.

## Recommended design

1. **Use one tier at 32 groups.** It gains 4 to 5 ms at the median, and 2 to 4 ms at p99. Raise the default of `--aggregation-nodes` from 32 to about 128, once a real run at 96 nodes agrees. Widths
   between 96 and 201 nodes were not simulated.
2. **Remove the fence.** It is worth 4 ms at the median and 7 at p99, more than the tier.
3. **Pace by backlog, and not at a fixed rate.** At 67 groups, one tier loses only through the fixed pacing, which allows a batch every 20 ms. Without it, one tier beats aggregators. But the real prototype collapsed with
   a batch every 5 to 8 ms, which the simulator does not reproduce. So lengthen the interval with the number of a gateway's unanswered batches, and calibrate that on real machines. If it holds, delete the aggregators.
4. **Give retries after `EXCLUSION_DELAYED` a budget.** Only those after `EXCLUSION_OVERLOADED` have one. With 400 shards on one saturated machine, 826 searches caused 8,861 requests and 6,160 hedges. The simulator does not yet model
   the partial refusals that cause this. A search without budget must wait, and not fail, because the node may be cut off from its peers.
5. **Look peers up by index.** In that run, `ReplicaChooser::get_load` spent half of the search thread on comparing names, because `RetryPolicy::should_stop_waiting` visits each replica of each watched shard at every check.
   Resolve a route table's nodes to `PeerLoad` pointers once.

A heavy query that holds up its batch was not examined, because the simulator has no model of single expensive searches.
