# Rows without a layout

## Problem

With 400 shards of 5,000 passages on one machine, only 23 to 39 of 3,000 searches/s were answered from 5 to 11 s after a load. Four
mechanisms formed a loop:

1. A load defers its flush, so a small shard had no layout at all.
2. A search decoded the terms of nearly every such row, because its only bound assumed that the row had all query terms. For the 500,000
   rows of one node, that took 112 ms, or 155 ms with mixed filters.
3. Those searches were slow, so the [background budget](repair-throttle.md) fell to its floor.
4. The budget throttled the flush that would have made them fast.

`PlainScanLimiter` was a wrong lead: it applies only to a replica that is warming up after a restore.

## Options

| Option | Result |
|---|---|
| **Bloom filters of the rows' terms, bit-sliced, built by the first search** | Chosen. 6.2 ms instead of 112 ms, and 8.3 instead of 155 with mixed filters (`search_benchmark --count 500000 --shards 100 --exhaustive`, one run each on a busy machine). |
| Building them with the write | Not built. It would decode every row under the index's lock, also in loads and repairs that nobody searches. |
| Appendable exact postings | Not built. They need a hash table that readers share with a writer, and about three times the memory. |
| Flushing a load at every eighth of growth | Not built. A small layout costs a search about as much as a thousand signatures, so seven of them gain little. |
| Flushing at the priority of other background work | Failed. After a load of 6 shards of a million rows, up to 1.5 million had no layout. Searches saturated the node, the flush got a tenth of it, and about 750 searches/s were answered for 12 s. |
| **Flushing at the priority of searches** | Chosen. After a load of 6 shards of 400,000 on four cores, none of 2,400 searches/s was refused, and p99 per 3 s was 23, 14, 7 and 11 ms. That run had smaller shards than the previous row's, and the two were not alternated. |

I had expected a signature to cost 1 ns a row. It costs about 12 when the rows do not fit a cache, mostly for the coordinates of rows that the
cell's bound does not rule out, and for decoding the candidates. A row in a small layout costs 0.7 ns. So signatures remove the cliff, but not
the need to flush.

They allow flushes of 512 rows instead of 64, and the deferral during a load stays. A pause in a load now flushes it if that covers a quarter
of the shard. Neither of those two changes was timed by itself.

The scan of these rows applies the filter itself: single tests at first, and the attribute tables once 16 rows have been rejected. Otherwise a
narrow filter, which leaves the limit low, would have every row decoded and tested.
