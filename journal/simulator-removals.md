# Can the simulator fail?

`tests/simulator/check_removals.sh 5000` edits a copy of the production sources, one mechanism at a time, and runs
5,000 seeds and the scripted executions. Production code has no switch for any of this.

| Removed | Failing seeds, by first violation | Failing scripted tests |
|---|---|---|
| The fsync before a backup's response | 3,539 not durable, 416 lost write | 20 |
| The read fence | 1,210 stale read | 1 |
| The incarnation check when choosing a primary | 73 lost write, 58 no progress | 3 |
| The epoch no-op | 202 stale read, 5 lost write | 4 |
| Retry deduplication | 4,756 repeated write, 146 diverged versions | 39 |
| Publication before apply | 1,026 stale read | 1 |
| Recording an activation before the epoch commits | 189 stale read, 118 no progress, 115 lost write, 16 not durable | 6 |
| Publishing an activation before a membership change | 241 stale read | 1 |
| Catching up with the log before a repaired index serves | 24 wrong index | 0 |
| Nothing | 0 of 100,000 | 0 |

## What failed first

With faults drawn uniformly, 2,000 seeds caught neither the missing no-op nor the missing wait before a membership
change. Only the scripted executions did. Both need a fault inside a window of a few milliseconds, or one
particular old disk. Three faults now aim there: restoring a disk as it was before its last truncation, killing
successive primaries after each has logged an entry alone, and cutting off a majority at the moment when etcd
records a membership change.

The no-op's removal also removes the planner's check that the best log reaches the activated epoch. Otherwise
every recovery would block, and the removal would be caught for a trivial reason.

## A run of all 126 removals

The script now stops at a removal's first failure, so it no longer prints the counts above. At `5a3e0472`, four parts took about five minutes
on five cores, with Clang and a warm ccache. Tests caught 124 removals, and a random seed caught one. The run found two defects in the checks:

- The second edit of the no-op's removal had moved to a new use of the same text, without an error. Each text must now occur exactly once.
- The reader for an epoch that only logs have recorded was missed. Its test cut the replica off before it knew that the epoch's no-op was stable, so it
  fenced in any case. The test now waits for that, and the removal gives a stale read.
