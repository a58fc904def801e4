# An exhaustive scan for model formats 1 and 2

The dense retriever had about 4,200 lines, for formats that no default has written since 0.1.2. A cluster without `--model` gets the unfitted model of
seed 0, which has format 3. The retriever also shaped code that format 3 runs: the scheduler's rounds and sectors, a reader count on every snapshot,
and the clearing of codes in a repair.

| Option | Verdict |
|---|---|
| Keep it | Every change of the scheduler or the row store has to carry it. |
| Refuse the old formats | A cluster could not open its data to upgrade its model. |
| Keep its shared pass and panel kernels, without layouts | 2.3 billion comparisons a second on a core with 96 searches in flight ([baseline](baseline.md)), but the sectors and three kernels stay. Not built. |
| One loop for each search | Chosen. About 200 lines. The retriever is in [experiments](../experiments/dense_retriever/README.md). |

`plain_scan_benchmark`, 2 million rows, one thread of a busy Intel Xeon virtual machine, three runs each:

| Kernel | Million comparisons a second |
|---|---|
| GCC 12 `-O3`, with its AVX2 clone | 40.3, 41.2, 39.7 |
| Clang 22, SSE2, which widens four bytes at a time | 19.5, 21.2, 20.7 |

That is 5 GB/s, and 2.5 ms for 100,000 passages, which is where the changelog starts to advise a model upgrade. By extrapolation a shard of 5 million takes 125 ms
of a core, against about 1 ms with the dense retriever.

## Scheduling

Charging the comparisons would make every search of a large shard expensive. Their steps would then alternate, no search would wait to start, and an
overloaded node would time out all of them instead of refusing some. So they are an `exempt_cost`, which ends a step but is charged only to a search that is
expensive already.

Rows with one code are no longer stored once. Each is offered to the collector while it ties with the k-th hit, so 65,000 copies made a search expensive
in the scheduler's tests. Those now use format 3.

## Models for tests

`model fit` and `model create` lost `--format`. The Python tests take a fitted model of format 2 from the archive of release 0.1.1, which the repository
had already. `create_seeded_model` still takes a format, for the unit tests and fuzzers.
