# The bytes of a search's replies

## Problem

At full size, a gateway received 115 KB and 109 texts for a search, and its network path took as many cores as its own code. The aim was far fewer bytes and texts, with a second round trip
for well below 1% of the searches. **That aim was missed. Compression left 40% of the bytes, but cost more than they do, and no safe rule sends far fewer texts.**
Since bytes proved cheap, large batches now carry their texts too, and need no fetch.

## What the bytes are

The cluster here has 32 one-thread nodes with one replica, 1.5 million passages, TLS, and a sample of 1.8%, as at full size. It shared eight cores of an Emerald Rapids virtual machine with its client.
It received 114 to 121 KB and 116 to 121 texts for a mixed search, so it matches the full size.

| Part | Size |
|---|---|
| A text with its ID and metadata | About 1,000 bytes on the wire. Of 40,000 hits, the mean had 644 of text and 212 of ID and metadata. |
| Winners | 18 a search: 85% have k = 10, and the others 25 to 100. |
| Texts for k = 10, and for k = 100 | 82 and about 290, by the table below. Here k = 100 took 415 to 465, because the documents of a small corpus have several hits each. |
| Searches without a guess | 12%. Their filters leave too few sampled documents. |
| Packets without data | 7% of those between the gateway and the nodes |

## What they cost

The [full-size run's counters](../bench/results/full-8761ea1/tables.md) separate bytes from messages. These are a gateway's means.

| Traffic | MB/s, both directions | Median wait for a batch, ms | Network path, of six cores | Search thread, cores |
|---|---|---|---|---|
| Conjunctions, 3,000/s | 39 | 2.4 | 15% | 0.39 |
| k = 100, 3,000/s | 109 | 2.3 | 16% | 0.44 |
| Mixed, 6,000/s | 72 | 2.9 | 16% | 0.47 |
| k = 100, 6,000/s | 191 | 4.3 | 17% | 0.60 |

The first two rows have equal batches, and so equally many messages. Their difference gives about 1 ns a byte in the network path and 1 ns in the search thread. The shares are rounded, so the first could be 2.
**So about a tenth of the network path is bytes, and the rest is messages.** A gateway sends 32 requests about every 6 ms, whatever its traffic is. The latency simulator assumes 10 and 2 ns, which were fitted to
other machines. `--byte-cost-ns 1` replaces both.

## Fewer texts

A node sends a text if the hit's rank among its own and the sample's documents is at most a limit. With documents assigned to 32 groups at random, in 100,000 and 10,000 trials:

| k | Limit | Documents with texts | Searches with a fetch |
|---|---|---|---|
| 10 | 2 | 41 | 18% |
| 10 | 3 | 62 | 1.8% |
| 10 | **4** | 82 | 0.10% |
| 100 | 12 | 246 | 2.4% |
| 100 | 14 | 288 | 0.22% |

The sample does not predict the winners: it holds none of the ten in 83% of the searches. It and a node together see 5% of the documents, and their fourth is about the 80th of all. One text fewer from each node
already breaks the limit on fetches.

| Not built | Why |
|---|---|
| A limit from the sample's distances | It must extrapolate from the sample's 20th document to the tenth of all. Even with an exactly exponential tail, the standard error is a factor of 2.9 in rank. |
| A fetch that starts when half of the nodes have replied | A late reply with a winner still needs a second round trip, and each fetch is a message. |
| A sample of 6% | About 60 texts, for three times the gateway's memory |
| The stored frames, of about 110 bytes a text | A gateway would need the symbol tables of 1,200 replicas, at 3 MB each, and would have to drop them for an erasure. |

## Compression

Offline, zstd at level 1 shrank the texts of a reply to one, three and six searches by 2.15, 2.5 and 2.6, in 6.8, 4.5 and 4.0 µs a text. A window of 128 KiB for each connection gave 3.0 to 3.4.
The [patch](../experiments/gateway) compresses each reply of at least 2 KiB from a node with at most an eighth of the shards. Three alternated runs of 5 s, with the figures for one search:

| Traffic | Replies | KB | Search thread, µs | Gateway, µs | Nodes, ms |
|---|---|---|---|---|---|
| Mixed, 500/s | **Plain** | 121, 114, 120 | 909, 941, 863 | 1,479, 1,588, 1,564 | 8.6, 9.1, 8.6 |
| | zstd | 47, 47, 47 | 1,151, 1,160, 931 | 1,663, 1,692, 1,591 | 9.7, 9.6, 9.1 |
| k = 100, 150/s | **Plain** | 442, 413, 440 | 1,717, 1,870, 1,882 | 3,030, 3,614, 3,609 | 17.3, 19.8, 19.6 |
| | zstd | 153, 144, 150 | 2,410, 2,110, 2,315 | 4,121, 3,651, 4,007 | 23.4, 21.0, 22.3 |

The answers of these runs were not checked. Decompression lands on the search thread, which is a gateway's only serial resource, and costs more than the 75 µs that a tunnel would save. Even with its own high cost of a byte,
the simulator's `oversubscribed` on 12 gateways had a p99 of 54, 60 and 72 ms with compression, and 52, 60 and 73 without. It would also need cluster version 2. It was dropped.

A real round trip could not be added on one machine, whose kernel lacks `netem`.

## Fewer fetches

A reply had at most 96 spare texts, and the searches beyond that fetched theirs. With k = 100, a batch of 14 reaches that limit, so the searches that a stall had already delayed also got a second round trip. At full size, the p99 of their fetch was 122 ms.
The limit [came from](search-handoffs.md) the simulator's high cost of a byte. It is now 384.

The simulator ran k = 100 at 6,000/s on 12 gateways, with 1 ns a byte, wake-ups of 0.8 ms and four times the query's cost, which gives about the full size's median. Seeds 1 to 5:

| Limit | Fetches | p50, ms | p99 |
|---|---|---|---|
| 96 | 23% to 39% | 46, 51, 61, 47, 72 | 112, 128, 162, 161, 183 |
| **384** | 0.5% | 44, 46, 58, 45, 66 | 100, 114, 199, 126, 142 |
| 2,000 | 0.5% | 44, 45, 59, 44, 70 | 107, 117, 216, 117, 150 |

With mixed searches at 9,000/s, fetches fell from between 0.8% and 5% to 0.6%. The p99 was 95, 89, 133, 99 and 138 ms before, and 247, 97, 122, 124 and 132 after, so there is no gain, and the first is unexplained.

The 32 real nodes ran k = 100 at 400/s on ten cores, with `--batch-interval-ms=10`. Their gateway was stopped about every 0.4 s, for a median of 50 ms. Three alternated runs of 6 s, with unchecked answers and at most two misses each:

| Limit | Fetches | KB a search | Gateway, µs | p50, ms | p99 |
|---|---|---|---|---|---|
| 96 | 11.6%, 11.4%, 10.8% | 398, 382, 400 | 2,523, 2,505, 2,541 | 16, 13, 21 | 223, 181, 192 |
| **384** | 0.05%, 0.23%, 0.13% | 434, 412, 421 | 2,447, 2,388, 2,303 | 16, 12, 12 | 240, 157, 204 |

The stops set that p99, and a round trip on one machine costs almost nothing.

## What stands in the way

Only fewer messages would relieve the network path. That takes fewer groups, or longer waits for a batch, which [gained nothing](search-handoffs.md) in the simulator.
