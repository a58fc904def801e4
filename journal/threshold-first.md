# A shorter search path

## Problem

At `5c69bda`, a search on 200 nodes made four round trips in sequence (client, aggregator, scan and fetch), waited for three timers, and twice
for the slowest node. Hedging was written three times, and a query was decoded in two places.

## What changed

| Question | Before | Now |
|---|---|---|
| Texts | A fetch with its own queues, hedges and prefetch | They come with the scan. A fetch is a round like any other, and rare. |
| Witness | A call to a random process for each batch | One scanning node gets the text. The call remains for a mismatch or a text above 32 KiB. |
| Timers | The gateway's batch, the aggregator's, and the node's reply | The aggregator's time slot, and none when idle. A node's reply waits only while queries keep ending. |
| A failing aggregator | The others of its slice, and the gateway itself through a socket | The next aggregator once, and otherwise the nodes directly |
| Replica choice | Switched by latency and round trip each second | Fixed by model format and shard size |

The gains of the witness, the timers and the fixed choice were not measured by themselves.

## Texts: fetch, inline, or within a threshold

All real runs here are on 48 two-core and 4 eight-core Zen 5 virtual machines behind user-space tunnels, with 96 shards × 3 of model format 3, mixed
traffic, and 7 s a run. A round trip took 3.5 ms. With 500,000 passages a shard, at 1,000 searches/s:

| Variant | p50, ms | p99, ms | Requests/s | Texts/s | Cores of one gateway |
|---|---|---|---|---|---|
| Fetch, except for a large k | 36 | 68 | 10,400 | 42,000 | 1.3 |
| A probe of 4 of the 16 nodes | 37 | 75 | 5,600 | 110,000 | 1.2 |
| A probe of all 16 | 40 | 110 | 8,000 | 90,000 | 1.3 |
| Later, alternating: always a fetch | 42, 41 | 103, 83 | 10,900, 10,600 | 38,000 | 1.9, 2.0 |
| **No probe, and each node sends the texts of its best hits** | 34, 36 | 70, 84 | 4,900, 5,100 | 100,000 | 1.5, 1.2 |

The guess was that a threshold is needed to get rid of the fetch, because texts from every node would swamp the gateway. It was wrong. The first three
rows give 325 µs for a request and 14 µs for a text, tunnels included, so a request costs as much as 23 texts. A call therefore carries its texts unless
more than 64 are expected to lose. In the simulator, on 201 nodes at 6,000 searches/s, limits of 0, 40, 64 and 200 gave a p99 of 47 to 53, 46 to 52,
48 to 55 and 48 to 61 ms.

The probe hardly reduced the texts: the index then looked at four partitions of a request, however many shards that had. On such small shards it also
cost half as much as the scan. What a threshold can save is the nodes' time on large shards. In the index benchmark, a search of 5 million passages took
550 to 700 µs without a limit and 260 to 400 µs with the best distance given, and a probe took 150 µs. That suggested probing shards of 2 million passages or
more, which the next section refutes.

| Not built | Why |
|---|---|
| An exact scan of some nodes first, whose hits count | The heaviest queries take 30 to 100 ms. The batch would wait for them, or they would get no threshold. |
| The fence in the first round | Only probed nodes get a first round, and on large shards the scan outlasts the fence. On small shards the fence, at 4 ms, is most of a node's time when idle. Replying before it ends, with a later confirmation, would hide it only behind a fetch. |
| Fetching likely winners before the slowest node has replied | Texts in the replies leave nothing to hide. |

## The probe is off

24 shards × 3 of 5 million passages on 12 six-core nodes, mixed traffic, one run each of the same binary (`09dce5b`). p50 and p99 in ms:

| Searches/s | A probe of half the batch's nodes | **No probe** |
|---|---|---|
| 1,000 | 23, 48 | 17, 34 |
| 2,000 | 31, 68 | 20, 43 |
| 3,000 | 53, 125, and 4% refused | 33, 96 |
| Saturation | 3,055/s | 3,716/s |

The probe was removed in favor of [late thresholds](late-thresholds.md), which need no round trip. It was never measured on hundreds of large shards.

## On 201 nodes

400 shards of 500,000 passages on 201 two-core nodes, with 12 gateways. One run of 7 s each at 2,000 searches/s, in this order:

| Variant | p50, ms | p99, ms | Requests/s |
|---|---|---|---|
| A time slot of 3.35 ms | 39 | 84 | 33,900 |
| **5 ms** | 40 | 82 | 22,300 |
| 3.35 ms, and four slices instead of two | 40 | 86 | 38,500 |
| 3.35 ms, and a probe of 12 nodes in each slice | 46 | 112 | 35,300 |

The simulator had preferred the short slot. In reality its grace period was too short as well, and late searches added about half as many batches again.
So the slot is 300 µs times the nodes per gateway, and not the 200 µs that the simulator chose. An aggregator fetched texts for 7% of its searches, most of which then lost the merge, so it now
leaves single texts to the requesting gateway. That change was not measured.

The cluster saturated at 2,900 searches/s, with the median node 55% busy and the busiest 85%. A search waits for the slowest of 67 groups. In a
simulator with a wider spread of speeds, neither a faster moving average nor other ratios than 1.5 for passing over a replica gave a consistent gain.

## Fences on a saturated machine

A node refuses a shard whose fence has had no confirmation for 20 ms, so that a node that is cut off from its peers costs little. During a load of 400
shards on a saturated machine, every replica did that, and shards were passed around until the deadline. The timeout is now twice the age of a retried
search. In one pair of simultaneous runs, 123 of 397 searches were answered, against 19 of 327.

## Searches that miss their time slot

A search that arrived after its batch's probe had begun got no threshold, and then needed a fetch that it shared with no other. In the simulator that
was 19% of the searches. With a grace period of 1 and 2 ms it was 7 to 9% and 2 to 7%, at the same median. It is two fifths of the slot.

With a fetch, real slots of 3, 5 and 8 ms gave a median of 37, 36 and 44 ms. Without aggregators, the four gateways had 37 ms too, with 29% more
requests. With texts in the replies and 2,000 searches/s on smaller shards, a slot of 3 ms gave a p99 of 48 ms against 56 and 60 ms, probably because its bursts
of texts are smaller. [latency-simulator.md](latency-simulator.md#calibration-of-the-shorter-path) has the rule that followed.

## A collapse, and pacing

In the simulator, a gateway near its limit tipped the whole fleet over. Its peers took it for lost and asked the nodes themselves, in tiny batches, which
made them late too. Requests doubled, and 27 to 58% of the searches were refused. The retry budget did not stop it, because it counts scan work and not
messages. Now a silent aggregator's searches go to the next one, where they cost no further message, and requests to nodes are paced, so that late
batches merge. With both, comparable runs refused at most 0.2%. The two changes were not simulated apart.

Keeping half of the pacer's burst for batches starved the retries, and was removed.

## Hedges

- A hedge was judged by the fastest other replica, even one that was refusing. After the refusal it was retried for free on a replica that was as busy as
  the first. With a node cut off in the simulator, p99 was 54 to 57 ms, and it is 39 ms now that a refused hedge is decided anew.
- An aggregator has one call open on a node, so every slow call looked like silence. A node now has to miss a ping too.
- The budget grew by 25 searches a second whatever the load, and hedges added up to 15% to the work of saturated nodes. Time now refills only the half
  that is kept for failures.

On the real machines at 1,000 searches/s, p99 was 68 ms with hedges and 83 ms with `--hedge-budget 0`, in one run each.
