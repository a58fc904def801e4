# Bug 201: the repair of a partial drift exceeded a node's memory

## Found by

An independent tester (a model).

## How it showed

After a drift of 30% of the vectors of all 13 shards, a node took 2.6 times its steady memory. The sizing has 2.11.

## Cause

A heap profile and a timeline of `RssAnon`, with 4 million passages, showed that the repair itself ends at 1.6 times. The peak came 4 s after it.
Every segment had lost over a fifth of its rows, so all shards extracted the vectors of all their segments at once (218 MB on the heap, and more in
mappings). The moved rows got new layouts and stayed in the old one, and the rebuild of that one ran beside the merges of the new ones. Nothing counted the sum.

## Fix

`RowBudget` counts the live rows, the deleted ones in layouts and those of running builds. `docs/internals/index.md` has the rules. In short, merges fit in the
budget, a rebuild beyond it runs alone, and all shards together compact a sixteenth of the rows at a time. Builds also respect the free memory of the machine
or the control group. A build arranges a quarter of its rows at a time, instead of up to 4 million.

A node with one layout cannot stay below two copies of its rows, because the old layout serves until the new one is complete. Smaller layouts would avoid
that, but slow every search, so I did not try them.

| Drift | Passages | 0.3.0 | Now |
|---|---|---|---|
| 10% | 4 million | | 1.20 |
| 30% | 4 million | 2.58 (after a restart, with the profiler) | 1.90 with the budget alone, and 1.70 and 1.77 with all changes of bug 204 |
| 60% | 12 million | | 1.74 |
| 100% | 4 million | 1.6 to 1.8 (the tester's, with 8 million) | 1.66 |

These are single runs on six contended cores, as multiples of the steady memory. 65 million passages were not run.

With a mocked `/proc/meminfo` that allowed only 1.46 times the steady memory, a drift of 45% took 1.70 times, and the rebuild then waited. So the
rows that a repair itself puts still need their room.

## Cost

The compaction after a drift takes longer: the node was idle 51 s after the repair, against 30 s, though on busier cores. The repair does not wait for it. Without deleted rows, and
with free memory, a large node plans the same merges as before.

## Tests

`LayoutMemoryTest` in `tests/unit/index/shared_layouts_test.cpp`.
