# The return of a repaired shard

## Problem

The 5 s in which a repaired shard returned had a p99 of 100 ms on one machine, and 72 ms at full size. All other windows of that repair had at most 20 ms.

## Method

Three nodes with one core each held three shards of 800,000 passages, and answered 1,200 mixed searches a second. One shard drifted. `perf record` sampled every
process, and the samples were grouped by second, node and thread. The machine was a busy Xeon, and the builds were Clang's.

| Thread of the first node to return | Before the return | During it |
|---|---|---|
| `scan` | 0.15 cores | 0.5 cores for 3 s |
| `flush`, which has the priority of searches | Idle | 0.35 to 0.45 core-seconds on each node |

The scans spent that time on sorting and rejecting matches, which they hardly do otherwise.

## Causes

- **Every search of the shard also searched the old layout.** The repair appended its first rows to the open segment, which still had some deleted rows. One
  shared segment suffices to make a search visit a layout, and there it met only rows of other shards, so its limit did not tighten. The first replica gets all searches of its shard.
- **The last rows got a flush of their own.** The layout's build began once fewer than 65,536 rows were missing. The rest then counted as written rows, so their
  flush took a core from the searches at the moment of the return, and left a second layout.

## Options

| Option | Verdict |
|---|---|
| Mark a layout's ranges that have no live row, and skip them in each search | Not built. It adds state to every layout set, for a case that only a repair causes. |
| **A large restore closes an open segment whose rows are mostly deleted** | Chosen. Compaction then drops it, with the shard's last tie to the old layout. |
| Flush the last rows at a low priority | Not built. The shard would still return with two layouts. |
| **A large repair builds its layout after its last row** | Chosen. Nobody can search the shard before that. |
| Hold the shard back until two replicas are done | Not needed |

A drift that spares some rows leaves them in the old layout, so its searches still visit both.

## Measurements

`bench/events --events drift_storm`, with old and new runs in turn, each after a restart. The other seconds of these runs had a p99 of 8 to 20 ms, and up to 51 in the first two old ones.

| Build | Worst second of the return, p99 in ms | Its 5 s |
|---|---|---|
| Before | 68, 94, 51, 60 | 58, 50, 37, 46 |
| Only the single flush, with the [faster layout](layout-building.md#lists-of-slots-and-eight-rows-at-once) | 51 | 42 |
| Both changes | 15, 11, 20 | 14, 10, 15 |

None of 40 checked answers of the new build was wrong. One more old run, a second storm without a restart, had only 27 ms. Its open segment had another size.

Compaction used to remove the shared segment only if a fifth of its rows were old, and only if the repair lasted long enough to move the rest. By that arithmetic, about one replica of 5 million in five kept it.
