# One set of layouts for a node's shards

## Problem

A search paid for each shard: a large layout, its small layouts and its unflushed rows. A prototype had gained 1.35 by merging six shards of 5 million, but
could not exclude, repair or drop one. Each shard also ran one merge at a time, so small layouts piled up during a large merge.

## Options

| Question | Option | Verdict |
|---|---|---|
| Whose rows? | One row store for the node | Not built. Counts, lists and the word index rely on a shard's own segments. |
| | **A shard's own segments, and layouts of segment ranges** | Chosen. Any layouts can be merged, since a range names its segment. A request still has work for each segment, once for all its queries. |
| Old snapshots | Each snapshot refers to its layouts, or to a node-wide epoch | Not built. Every flush would republish all shards, a retained snapshot would hold gigabytes, and a request of mixed ages would search two layouts. |
| | **Searches take the current layouts, and builds keep the rows of all existing snapshots** | Chosen. A shard tracks its snapshots by weak pointers. It has left when they have all expired. |
| The peak of a merge | Layouts by ranges of cells | Not built. Each would repeat the row-to-slot array and the filter index's runs, which grow with all rows. |
| | One layout that replaces its sources range by range | Not built. It needs a filter index that is usable while it is incomplete. It remains the way to a single layout with a bounded peak. |
| | A limit from the machine's memory | Not built. It needs the detection of container limits. |
| | **At most 55% of the node's rows in a layout** | Chosen. 13 shards end as layouts of 7 and 6. |

With 65 million rows, the largest merge copies 35 million at about 150 bytes, and its workspace has about 50 bytes a row. That is 7 GB beside a steady 13 GB.
Before, a merge copied at most 7 million rows, so this peak is new. A quarter of the rows may be deleted as well, which would bring the sum to 23 GB.

A search used to mark a damaged partition as vacated when it saw none of its rows. That is wrong for a shared one, whose other shards may not have repaired theirs.
The planner now sets the mark, from all existing snapshots.

## Results

`search_benchmark --threads 1 --concurrency 2 --query-count 1000 --check-count 16`, with and without `--separate-layouts`, alternated. It was a clang development
build, which optimizes only the index fully, on a machine with a load average near 100. There were no writes, and each query was a request of its own. All checked
answers were exact.

| Passages, shards | Workload | Separate, µs of processor time | Shared | Bytes a row in layouts |
|---|---|---|---|---|
| 500,000, 100, `--label-stride 4` | Mixed | 608, 589, 596 | 134, 132, 143 | 294 and 161 |
| The same | k = 10, no filter | 439, 391, 439 | 90, 79, 94 | |
| 2 million, 400 | Mixed | 1,814, 1,964, 1,617 | 206, 212, 226 | 294 and 150 |
| The same, `--searched-shards 1` (one run) | Mixed | 52 | 190 | |
| 6.5 million, 13, `--check-count 4`, under a falling load | Mixed | 552, 555, 357 | 216, 171, 158 | 161 and 144 |

**Shards of 5 million were not timed.** The gain of 1.35 is the prototype's, and the peaks above are calculations. [node-peaks.md](node-peaks.md) has the measured ones,
and what became of steps 2 and 5 below.

## Next steps

1. Measure: `search_benchmark --count 65000000 --shards 13`, against `--separate-layouts` and `--max-layout-share 1`. Measure a
   real node's peak too. If a single layout gains little over two, lower the share to a third, which also lowers the peak.
2. Let `CellBuilder` arrange and build about 4 million rows at a time. Its `SourceSlot` array is 32 of the workspace's 50 bytes a row.
3. Bound the peak by replacing the sources range by range. Choose the bins and runs first, since they depend only on the segments. Start a partition at each of 16 fixed
   boundaries of the cell order, in every large layout. After each range, install a `LayoutSet` that has the new layout's partitions before the boundary and the sources'
   after it, and free the sources' earlier partitions with the last search of the former set. `PartitionStorage` then needs a mapping for each range, and the filter
   index and the term directory must be usable for a prefix of the partitions.
4. The stalls after a restart may come from unmapping the vectors and workspaces at once. `GradualRelease` hides that stall only for a retired space. This is a
   guess. Replaced layouts are already freed by maintenance threads instead of a search's.
5. The term directory is built in one step, which could run beside the steps of the filter index.
6. Row checksums and short fingerprints could take 2 bytes instead of 4. The text digest needs a read of the record for each collapsed hit before it can shrink.
