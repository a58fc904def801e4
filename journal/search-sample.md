# A threshold before the scan

## Problem

A node of a fleet of 32 groups stops at its own fifth document, although it has 0.3 of the top 10 on average, and it spends a quarter of its scan before it knows even that distance.
A gateway receives 146 texts for each search. At most 0.5% of the searches may need a second scan or a fetch, and no result may be cached.

## What a threshold is worth

A harness ran `CellSearch` on one node of 32 million rows for 3,000 mixed queries, asked as one of 32 groups. A sample of the fleet was emulated by the matching share of the node's
own documents, so it is not independent of the node. Times are thread processor time in µs, the mean of each query's median of 15 alternated passes. The machine was busy, and
passes of one variant differed by up to 45%.

| Threshold | All | No filter | Equality | Conjunction | Range | Wall | k above 10 |
|---|---|---|---|---|---|---|---|
| None | 303 | 209 | 436 | 670 | 496 | 429 | 346 |
| None, but the node stops at its fourth document | 294 | 203 | 426 | 656 | 473 | 417 | 335 |
| The node's final limit, known in advance | 229 | 153 | 343 | 520 | 387 | 337 | 253 |
| A sample of 0.25% | 273 | 186 | 404 | 601 | 455 | 401 | 301 |
| 0.5% | 254 | 172 | 374 | 567 | 426 | 373 | 283 |
| 1% | 243 | 164 | 364 | 545 | 407 | 358 | 264 |
| **2%** | 225 | 150 | 333 | 509 | 382 | 332 | 253 |
| 2%, and the fourth document | 220 | 147 | 322 | 498 | 369 | 327 | 245 |
| The node's best hit, which no safe guess reaches | 161 | 107 | 233 | 389 | 251 | 244 | 169 |

Filtered searches gain as much as the others, 1.3, once the sample has their metadata.

## Options

Failure rates and texts come from the top 1,500 hits of 6,000 queries, with documents assigned to 32 groups at random.

| Option | Result | Verdict |
|---|---|---|
| **A sample of 2% at the gateway** | 1.35 on the scan, 0.05% second scans, 13% fewer texts; 7 GB for 2 billion passages | Chosen |
| A node stops a document earlier | 1.03, although three noisy passes had first shown 1.10. Fetches from one node become 0.31% second scans of all. | Not kept |
| A coarse first pass on the node | Not built. Even a free and perfect one gives 1.32, and a node cannot share its cost with 31 others. | |
| Extrapolating from a node's or the sample's ranks | Not built. By calculation, even with an exactly exponential tail, the error of the slope needs as much slack as the safe rank has. | |
| A first round on some groups | Not built. It adds a round trip, and [lost](threshold-first.md#the-probe-is-off) in every real run. | |
| A limit on the sample's search | With limits of none, 500, 250, 125 and 60 µs of estimated work, it took 368, 346, 303, 239 and 180 µs on 32 million rows, with a p99 of 2,045, 1,417, 902, 584 and 445. The node then took 273, 272, 276, 297 and 332. | 250 |
| One set of layouts for all parts | Not built. An erased part would stay in memory until a rebuild, and merges would double the peak. | A layout for each part |

I had expected a threshold to remove most texts. It cannot: a safe rank in 2% is about rank 150 of all, or five documents for each node. Only a second round trip gets near k.
The limit on the probability of a fetch fell from 3% to 1%. At 0.65% it gave 30 groups a fourth text each. It is 0.65% now: see [test-reviews.md](test-reviews.md#the-bound-on-the-probability-of-a-fetch).

## In a cluster

[search-sample.md](../docs/internals/search-sample.md#gain) has the figures. Scan threads gained 1.22 and 1.32 at 32 groups, and 1.11 at 8, where the gateway's added time takes half of the
gain. So a narrower cluster has no sample. With 48 million passages, the nodes' whole time fell from 10.8 to 9.6 ms, and the median latency from 12.3 to 10.3 ms. The p99 values, 24 to 71 ms,
were too noisy to compare. **No cluster with 63 million passages a node, and no sample of 40 million, was measured.**

A part of 2.5 million rows from a shard of 5 million took 16 s, with 14 core-s on the gateway and 9 on the node, on four busy cores. It kept 455 MB and peaked at 1.3 GB, so a part may have
only a third of the sample's memory.

## Late thresholds

They now go only to a node whose last request took at least half of the round's median latency. Latency simulator, seeds 1 to 3, before and after:

| Scenario | Updates/s | p99, ms |
|---|---|---|
| `oversubscribed`, 6,000/s | 2,900, 500 | 89, 79, 81 and 74, 86, 82 |
| `narrow-fleet`, 6,000/s | 5,900, 1,400 | 27.1, 26.8, 26.2 and 27.8, 26.6, 26.2 |
| With a slow node | 6,000, 1,400 | 26.9, 26.5, 25.5 and 28.5, 27.5, 26.5 |
| 13,000/s | 8,300, 3,900 | 46, 47, 43 and 44, 47, 44 |

That saves 8% of the messages to nodes, and costs about 1 ms with a slow node. I chose it because messages were the real fleet's weak point, but did not measure it there.

## Texts by pooled rank

With three texts from each node, fetches and second scans together were 0.4% to 0.75% at 32 groups, and 1.9% in one run, perhaps from large batches. A node now also gets the distances of
the sample's best documents, and sends a text if at most four documents, its own and the sample's together, rank up to it. The chance that a hit wins depends only on that pooled rank, so no
other rule on these counts has fewer fetches for as many texts. Offline, fetches fell from 0.51% to 0.16%, and documents with texts from 96 to 92. The cluster figures above predate it.

## An independent test of the loader

A tester who wrote none of it (a model) found two bugs. Each has a test in `tests/search/test_search_sample.py` that failed before its fix.

**A gateway could miss an erasure.** It was paused during the erasure, and the nodes restarted before it resumed. A node keeps its erased positions in memory, so each poll then succeeded
without reporting one, and the erased IDs, metadata and vectors stayed in the sample. A poll now counts only if the replica has been open since the previous one. Storing the positions would have
changed a format, and would not cover a replica that has moved. Deleting a part after any restart would read the samples again for each node of a rolling upgrade.

**The default ignored other processes,** which got [seven nodes killed](full-size-on-96-nodes.md).

| Default | Verdict |
|---|---|
| A quarter of the memory that is available at the start | Those nodes were still growing. |
| Only while half of the machine is free | A small sample would be refused on a large, shared machine. |
| **A third of what the others leave, measured with each poll, and parts are deleted above a half** | Chosen. A load peaks at 5/9 of that memory, so it never deletes its own parts. |

With a faked `/proc/meminfo`, a gateway's anonymous memory was 49 MiB, 112 MiB with a sample of 400,000 passages, and 47 MiB 3 s after the available memory fell to zero. The sample's own estimate was
32 MiB. A sample of 6 GiB was not loaded again: a unit test has that limit. A node's mapped files count as available, so a sample can still displace them from the page cache.

A load with kills and four splits passed the checker with thresholds in use. Reading found no way for a guess to change an answer. A part keeps a document's earlier metadata, so a document that has since
moved behind a wall can cost a walled caller a second scan, as a deleted one can.

## Next steps

- The pooled rank could end a node's scan too, for an estimated 3%.
- Searches with `collapse` get no guess. The sample's k-th group would be a safe one.
- A share of 4% would put the threshold at rank 100 instead of 150, for twice the memory.
