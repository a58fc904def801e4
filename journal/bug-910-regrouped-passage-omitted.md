# Bug 910: `hits_per_group` omitted a contract whose group changed during the search

## Found by

An independent tester (a model).

## How it showed

An update moved a contract between two matters, and about 70 of 2,800 full answers had it in neither.

## Cause

The groups and their members are found by separate searches. A passage that left a group between them was in neither answer, and only the best distance of each
group was compared.

## Fix

The gateway repeats all of these searches, concurrently, and starts over unless they find the same hits. One of the two rounds is free of any single write. With
`collapse: document`, only a plain passage can change its group, so only the search for the groups is repeated.

| Option | Outcome |
|---|---|
| Repeat only the search for the groups | Not built. It misses a move between two groups that were both found. |
| **Repeat all searches** | Chosen. None of 1,616 answers was incomplete under the tester's load. |
| Scan the rows whose version is above that of the first search | Not built. It needs versions for each shard in requests and replies, and bulk writes could make it fail without end. |

Requiring the same hits was too strict. An independent tester (a model) got a 503 for 28 of 30 searches of 3,000 hits beside plain inserts. The second round is now the answer if it has every hit
of the first, or a full group of better ones. Only the groups' best hits, and the hits of a document that two searches share, must be the same.

That left a passage which changes its group three times during one search, or a plain passage twice with `collapse: document`. More rounds only raise the number of changes that it takes.

In cluster version 2, the second search therefore has the searches for the members as parts, and a node runs all of them on the same snapshots. The answer comes from that search alone. It is repeated only
if it finds a group that the first did not. The two rounds remain for cluster version 1.

| Option | Outcome |
|---|---|
| Let each shard report whether a passage was rewritten between the searches | Not built. One busy passage anywhere would fail all grouped searches. |
| Check with a plain search up to the last group's distance | Not built. A large group can have millions of such hits. |
| Start over with the search for the groups after a new group | It got a 503 in the test, whose passage moves back each time. |
| **Continue with the groups that the joint search has found** | Chosen |

## Cost

Median latency in ms of 300 sequential searches with `k` = 10 and `hits_per_group` = 3, on 20,000 passages. The cluster and the client shared three cores of a
busy machine, and the builds ran alternately.

| `collapse` | Before | After |
|---|---|---|
| `document` | 1.89, 1.82, 1.64 | 3.22, 2.14, 2.32 |
| A field with 100 values | 2.37, 2.38, 2.28 | 4.71, 3.78, 3.97 |

The joint search saves a round. This is the same measurement on two shards, on a busy machine:

| Search | Two rounds | Joint search |
|---|---|---|
| Without `collapse` | 0.99, 1.41, 1.52 | 1.13, 1.24, 1.04 |
| `document` | 2.87, 4.07, 4.36 | 2.51, 3.35, 2.85 |
| A field with 100 values | 4.70, 6.58, 6.85 | 3.06, 3.94, 3.90 |

## Tests

`test_hits_per_group_omits_no_passage_that_changes_its_group` and `test_hits_per_group_answers_while_inserts_land_among_its_hits` in `tests/api/test_equal_values.py`. `tests/search/test_regrouped_passages.py` moves a passage before each search.

`GroupSearchSimulationTest` runs the real `search_groups` and the merge against model shards, with writes between any two scans, for 5,000 seeds. An answer must be exact for the snapshots of one of its searches,
a search is repeated only after a new group, and it succeeds once the writes end. The nodes' scans are modelled, so only the cluster test covers their shared snapshot.

It noticed four mutations: the two rounds of version 1, an answer that lacks the members of a new group, a smaller `k` for the members, and only two attempts. The first passed 2,000 seeds with
uniform writes, so half of the seeds now write only one passage.
