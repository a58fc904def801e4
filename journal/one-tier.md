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

## What was built

| Step | Before | Now |
|---|---|---|
| State of a search | 36 bytes and five loops for each of 400 shards | One state for each group of shards with equal routes. A reply that treats them differently splits the group into single shards. A shard that the controller expects to be excluded is its own group, since evidence must not spread. |
| Peers | Looked up by name for each replica of each watched shard | By index, through a vector for each route table |
| Batches | At most 3,300 requests/s, and 15 µs of interval for each shard | The next batch waits 0.1 ms for each request without a reply, including its predecessor's. With G groups and a latency L, the interval is about the root of 0.1 ms × G × L. A request stops counting at its first reply, so an expensive query is no backlog. |
| Hedges, retries, fetches | Paced with the batches | The same rule, by their own backlog |
| Budget | Not for `EXCLUSION_DELAYED`, retries after a backoff, or hedges after half of the time. One shard cost 1/400 of a token. | All of them. A request costs at least its group's share, since it is a message. |
| Late thresholds | Sent as soon as half of the shards had answered | Once a request has taken 1.2 times as long. Most earlier ones cross the reply. |
| Spare texts | Too many in a call made all its searches fetch | Only those with the most |
| Threads | One sent and decoded everything | `--fan-out-threads` further ones, by default none |

Latency simulator without fences, 6,000 searches/s, seeds 1 to 3, 2 s each, in ms. It does not model the gateway's work for each shard, so the gain is that of the batching rule and the thresholds.
They were not run apart, but the earlier row "No pacing" suggests that the rule has nearly all of it.

| Groups | Path | p50 | p99 |
|---|---|---|---|
| 32 | Aggregators | 26, 24, 25 | 47, 41, 40 |
| 32 | One tier, before | 19, 19, 19 | 39, 35, 36 |
| 32 | **One tier** | 16, 15, 15 | 31, 27, 28 |
| 32 | With `--batch-delay-ms 0.05` | 14, 13, 14 | 28, 26, 25 |
| 32 | With 0.2 | 17, 16, 16 | 33, 30, 30 |
| 67 | Aggregators | 31, 32, 30 | 58, 71, 59 |
| 67 | One tier, before | 36, 35, 35 | 67, 66, 64 |
| 67 | **One tier** | 21, 21, 20 | 37, 46, 40 |

The default stays 0.1, because the real prototype collapsed at short intervals, and the simulator does not.

Where aggregators begin to pay, with two seeds of 1 s and one gateway for 25 nodes. The last row is `tenfold-fleet --query-cost-factor 0.1`, whose network is slower, and the others are `full-size`.

| Nodes | Aggregators: p50 | p99 | One tier: p50 | p99 |
|---|---|---|---|---|
| 300 | 33, 33 | 71, 68 | 22, 23 | 41, 48 |
| 399 | 30, 30 | 71, 47 | 24, 25 | 39, 42 |
| 600 | 41, 43 | 64, 66 | 58, 62 | 260, 309, with 1 to 3% refused |

At 96 real nodes, one tier had a median of 22 to 28 ms, and aggregators 36, so they were deleted; `eeff955e` is the last commit with them. A cluster of 600 nodes loses by that, and the simulator's
scenario of 4,000 nodes is gone.

## Texts

That real run had a p99 of 93 to 144 ms, against 80 at k = 1. A gateway received 146 texts for each search, 111 MB/s, and the hosts withheld up to 4 of its 8 cores. So a search that would get more than
48 spare texts now gets none, and fetches those of its winners. The further threads are off by default, since each hop can wait for the host. **Neither was measured on real machines, and the simulator
does not favor the fetch:** it has no texts outside the page cache, and its hosts do not slow down with the bytes. `narrow-fleet` without fences, two or three seeds of 0.7 or 1 s, in ms:

| Variant | 6,000/s: p50 | p99 | 15,000/s: p50 | p99 |
|---|---|---|---|---|
| Spare texts (`--max-spare-texts 1000`) | 15, 14, 15 | 29, 27, 26 | 37, 33 | 63, 57 |
| A fetch, which the batch interval ignores | 21, 20, 20 | 36, 34, 35 | 35, 32 | 54, 56 |
| Unanswered fetches count toward the interval | 21, 21 | 34, 36 | | |
| And all fetches since the last batch | 23, 23 | 38, 38 | 47, 45 | 76, 76 |
| **Only the fetches since the last batch, up to one for each group** | 21, 21 | 36, 36 | 36, 36 | 60, 58 |

The second and third variants fail `Width.loses_only_the_open_searches_of_a_lost_gateway` at 67 groups, with 3 and 8% refused, probably because twice the messages exhaust the processor quota of four-core gateways.
Sending only each node's best text was not built: at 32 groups, 70% of the searches would still fetch.

## What failed

Charging the hedges of searches that have used half of their time to the common budget raised the refusals in `RandomFaultTest` from at most 35 to 55 of 1,000. They have a bucket of their
own now, which fills four times as fast.

## Next steps

- **Choose `--max-spare-texts` and `--fan-out-threads` on real machines,** and delete the losers.
- **A threshold before the scan** would give few spare texts without a fetch. `plan_call` already keeps the texts of a plan that has one. A node cannot tell its winners from its own four distances.
- A refusal lists each shard on the wire, and `ScanAttempt::send_reply` checks each shard for drift after each query.

## A reply that overtook its predecessor

With 32 nodes and one replica on saturated cores, 2 to 3% of the answers left out a healthy shard as unreachable. A node sent a part of its reply from the event loop, and the last message from a scan thread. Asio, with a concurrency hint
of 1, holds the loop's own posts back until the running task ends, so the last message came first, and the gateway took the missing queries for a failure. With more replicas it retried them. The bug was old, but replies with texts
never leave from the loop. The loops now have no such hint, and none of 4,728 answers was partial.
