# Many searches, fewer hits and smaller hits

## Problem

A review tool asks a playbook of questions of every contract. Each reply was 0.5 MB, every contract got a hit however poor, and one hit for each contract found 55% of the
clauses where three would find 74%.

## `hits_per_group`

`k` counts groups, as in Qdrant and Milvus. The hits stay in one list in the order of distance, and `group_index` replaces a nested reply.

| Option | Outcome |
|---|---|
| One scan that keeps n hits for each of the best k groups | Not built: it is not exact. A winning group's second hit may be on a node where that group is not among the best k. |
| The best k hits with at most n of each group | Not built: it is exact in one scan, but a contract would get three hits only if they beat the other contracts' first. |
| A second scan that selects rows by group key | Not built: a key has no index, so each node would compute it for all rows. |
| A search for each group | Not built: 510 contracts would be 510 fan-outs. |
| **A second scan with a filter on the groups' values, and a test of the key** | Chosen. The filter uses the index, and the key separates `["a"]` from `["a", "b"]`. |

A node can prune that scan only up to the last hit of its farthest group, so one rare group would make it score all rows of a frequent one. The groups are therefore divided
among up to 16 searches. Documents are small, and share one. Beyond 16 groups, a rare and a very frequent one can still meet, and the search may then be refused as too expensive.

The two steps read at different times, so since cluster version 2 the second [finds the groups too](bug-910-regrouped-passage-omitted.md). Before, the gateway starts again if a group's best distance has changed, or unless a [repetition](bug-910-regrouped-passage-omitted.md) finds the same hits.
If a document has hits in two searches, it also requires the same versions.

## `fields`

The first version, `55326cbc`, read no text unless `fields` had it. That skipped the check of the winners, which is half of a gateway's time, and the rows with `fields`
below show its gain. But that check is what notices a flipped bit in a hit's ID or distance. An option that shapes the reply must not admit a wrong result, so
`fields` now saves only the reply's bytes.

## `min_score`

It becomes a distance beside the guessed threshold, not that threshold itself, because fewer than k hits below a guess repeat the scan.

## Measurements

3 million passages in one shard, one core each for the gateway and the node, on a busy Xeon virtual machine. Milliseconds of processor time for each search, the median of three runs
of 200 queries, or of 20 with `collapse`. One client sent them one after another. The tests check the answers; these runs did not.

| Search | Gateway | Node | Reply, bytes |
|---|---|---|---|
| k=10 | 0.39 | 0.43 | 8,101 |
| The same through `/v1/searches` | 0.18 | 0.18 | 8,102 |
| The same as batch, with `id` and `score` | 0.06 | 0.11 | 680 |
| k=100 | 1.61 | 1.36 | 80,503 |
| With `id` and `metadata` | 0.44 | 1.11 | 7,936 |
| With `id` and `score` | 0.23 | 0.44 | 5,126 |
| And the 10th score as `min_score` | 0.14 | 0.18 | 630 |
| 10 documents | 0.49 | 0.53 | 8,461 |
| With 3 hits each | 1.11 | 1.61 | 24,803 |
| 300 documents | 3.95 | 3.42 | 260,040 |
| With 3 hits each | 18.1 | 23.9 | 745,695 |

With 200,000 passages in 400 shards on two nodes, all servers took 2.7 ms for k=10, 0.85 ms through `/v1/searches`, and 0.44 ms with `id` and `score` there. Three hits each made 10 documents
cost 6.5 ms instead of 2.9, and 300 matters 134 ms instead of 14.

## Next steps

- The first step of `hits_per_group` reads and checks texts that the second reads again. Only hits without the field need them.
- The searches of a large `/v1/searches` run on the cluster loop, like other large requests, so one such request uses one core outside the check of its winners.
