# Collapse by a metadata field

## Exact paging across shards

A contract's passages lie on all shards, so a node cannot know whether a contract already had a hit on an earlier page.

| Option | Result |
|---|---|
| The gateway repeats plain searches, and excludes the values that it has seen | Not built. Up to k rounds. |
| The cursor holds the seen values | Not built. It grows by 8 bytes a hit, and outgrows a command-line argument. |
| The cursor holds the number n of earlier hits. Nodes return their best n + k groups, and the merge drops those before the cursor. | Chosen. If writes have added groups before the cursor, the scan is repeated with twice as many. |

## Fields with few values

The scan prunes by the distance of the k-th group. With fewer than k groups there is none, and every row is looked up in the attribute
index, at about 600 ns each. That exceeded the default timeout of 1 s. Counting the groups and lowering k would not help when one of them is rare
and far away. `RareGroupSweep` handles both cases.

Medians of three alternating runs, set up as in `docs/api.md`:

| | Without the sweep | With it |
|---|---|---|
| `office`, two values | 2,889, 2,757, 3,043 ms | 143, 147, 142 ms |
| `language`, whose tenth value is rare | 39, 40, 42 ms | 52, 52, 50 ms |
| p99 of other searches, beside `office` | 16, 17, 17 ms | 18, 19, 20 ms |

So a search that ends soon anyway pays up to a third more. The first version swept while it held the collector's mutex, which the other scan
threads need: 103 ms, but a p99 of 55 ms for other searches (one run).

One run showed 7 ms, and was wrong: an earlier step had loaded passages without `office`, which count singly and gave a bound.
