# One search for all shards of a node, also under a filter

## Problem

A node divided a filtered search into one part for each 2 million rows, to run it on several threads. That dated from the time when a filter took
up to 20 ms, mostly in work that was separate for each shard. Since the [filter index](filter-index.md), most of the time is the scan itself. Each
part had to find its own k hits, so it scanned with a weaker limit, and each projected the query again.

## Options

`search_benchmark --count 10000000 --shards 6 --threads 1 --concurrency 2 --query-count 1000`, mixed profile, GCC, on a busy Emerald Rapids
virtual machine. The division was imitated by submitting each filtered query once for each shard. The times are microseconds of processor time
per search, over all searches, in three alternated runs.

| Option | Time | Rows that enter stages 3 and 4 |
|---|---|---|
| One part for each shard | 899, 972, 974 | 1.14%, 0.07% |
| **One search** | 601, 600, 588 | 0.84%, 0.05% |

The gain is 1.6. A prototype had measured 1.46 on six shards of 5 million. The cost is that an idle node no longer uses several threads for one
filtered search. In that prototype, the p99 of the undivided searches was 3.8 ms.

The benchmark now keeps each contract on one shard, as the cluster does. Earlier entries spread a contract's passages over all shards.
