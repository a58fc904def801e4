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

One case remains: a passage that changes its group at least three times during one search, at the right moments, escapes both rounds. For a plain passage with
`collapse: document`, two changes suffice. A test in `tests/known_bugs` shows that with a proxy that moves the passage before each search.

More rounds only raise the number of changes that it takes, because each search may see another state of a shard. A fix needs all searches of a request to read one state, or each shard to report the
matches that were written between them. Both change the requests and replies of a search, and neither has been built.

## Cost

Median latency in ms of 300 sequential searches with `k` = 10 and `hits_per_group` = 3, on 20,000 passages. The cluster and the client shared three cores of a
busy machine, and the builds ran alternately.

| `collapse` | Before | After |
|---|---|---|
| `document` | 1.89, 1.82, 1.64 | 3.22, 2.14, 2.32 |
| A field with 100 values | 2.37, 2.38, 2.28 | 4.71, 3.78, 3.97 |

Other searches are unchanged.

## Tests

`test_hits_per_group_omits_no_passage_that_changes_its_group` and `test_hits_per_group_answers_while_inserts_land_among_its_hits` in `tests/api/test_equal_values.py`.
