# Building cell layouts

**Problem.** A layout took about 6 µs of processor time a row, and a restore laid each row out twice. That was 46% of a repair
([repair-method.md](repair-method.md#format-3)). The work itself is small. A row has 96 terms, whose serial decoding takes about 0.3 µs, and it
writes 150 bytes.

**Method.** `search_benchmark` with 2 million rows on five cores of a busy Zen 5 virtual machine, under `perf record`. Times are from the sample
counts of single runs, and the machine's speed varied up to twofold, so only large differences mean anything. The format did not change: the
layout took 158.6 bytes a row before and after, and the shares of the rows in each stage of a search agreed to 0.05 points.

## Postings

The old builder looked up and counted every posting, scattered all of them by term, and then gathered each term's slots into tile masks.

| Step | Result |
|---|---|
| Reduce each tile to one lane mask for each term first, and sort only those: about 33 items a row instead of 96 | 1.7 µs a row, with decoding and encoding. Half of the first pass was one load from the table of masks. |
| Decode a tile first, two rows at once, and prefetch each key's state; give the table and the sort huge pages | No stall is left in decoding. The sum fell by less than the noise. The scatter is now the slowest pass. |
| Order the lists by the hash of their key | A merge streams its sources, and needs neither a key table nor a sort. |

Overflowing entries no longer wrap around to the first bucket, since that would break the order. Growing the table until none overflows was the
first idea, but nine chosen words could have made it arbitrarily large. The table gets spare buckets at its end instead.

A merge of 16 layouts still takes about 2.3 µs a row to select and move the postings, which is more than a flush does. Each new partition walks
all terms of a partition of every source. Skipping the slots outside the selected range should help, and was not built.

## Tiles

Two-means, the trades and the cones took dot products of 32 integers, one row at a time, although the default model uses 8 axes. They now work on
tiles stored axis by axis, up to the last axis in use. A bisection with vectorized counts replaced `std::nth_element`, and ranks by counting
replaced the sort within a tile. All of it takes 0.25 µs a row.

`SourceRows::prefetch_vectors` had never done anything: GCC deletes the calls of a function that only prefetches. It is now always inlined.

## How often a row is laid out

| Event | Before | Now |
|---|---|---|
| A load that nobody searches | Twice: a flush of 262,144 rows, and one merge at the end | The same. A profile of a load of 4 million rows showed no merge before its end. |
| A restart or a repair | Twice: flushes of a million rows, and a merge while the replica already served | Once |

An encoded vector is about as large as its part of a layout, so one flush at the end needs about the memory that the merge needed. The peak of a
restart with 5 million rows rose from 2.4 to 2.7 GB. In return, a replica serves from one layout from its first search on.

## Fresh memory

These virtual machines return free pages to their host, and touching such a page again costs about 2 ms a megabyte. That is 5 to 10% of a repair.
It was a quarter or more of the layout work of a load, where each of a flush's four partitions could get a fresh workspace of 45 MB. All builds
of a process now share their workspaces while any of them runs. In a load of 2.4 million rows into three shards, that halved the flush threads'
samples in page zeroing, from 2,302 to 1,113, in one run each. The table of key states was thread-local at first, which kept 6 MB for every
thread that had flushed. It is now part of the workspace.

## Lists of slots, and eight rows at once

The postings were still 2.4 µs of a start's 7 µs a row, on a Xeon whose cores other machines shared. A program outside the tree replayed seven real partitions through the inverter, with GCC. A partition had
5 million postings, 2.4 million tile masks and 60,000 terms. The loops ran at about two instructions a cycle, so the instruction count was the limit: about 10,000 a row.

| Design | µs a row |
|---|---|
| Tile masks and a counting sort | 2.33, 2.38, 2.41 |
| Tile masks packed into four bytes, and appended to each term's list in chunks | 2.4 |
| The same with prefetching | 2.2 |
| **Slots appended to chunks, an AVX2 decoder, and tile maps encoded from a `SlotSet`** | 1.62, 1.61, 1.61 |

The first and last rows are alternating runs. The tables had equal sizes and equal postings. By the profiles' shares, each part gained this much:

| Part | Before | After |
|---|---|---|
| Decoding. Rows of similar size share a vector, and a lane leaves long codes to the scalar reader. | 0.5 | 0.3 |
| Grouping by term | 1.25 | 0.7 |
| Encoding the lists. A short one is now a copy, and the merge shares the encoder. | 0.45 | 0.45 |

I had expected the masks to pay, because they leave 40% of the items. But an item cost 65 instructions, and a slot costs 12. Appending with a branch, or in separate
loops without one, took the same time. A term now takes at least 64 bytes while its partition is built, and a posting 2.

Finding the used axes in words instead of bytes took the tiles and cones from 0.42 to 0.37 µs a row, with identical results.

A start with one shard of 5 million took 32.5, 32.0 and 31.6 core-seconds before, and 28.4, 25.6 and 28.8 after, in alternating runs. Its peak fell from 2.4 to 2.2 GiB. Other programs shared the cores, so the
wall times of 16 to 20 s mean nothing. The same 14% would take an idle machine's 6.5 s to 5.6, which still misses 5 s.

What remains is flat. Of 30 core-seconds, reading and inserting the rows takes 13, of which RocksDB has 3.5, and no other function over 0.8. The postings take 8.5, the tiles 2 and the filter index 1. Before any of it,
one thread loads the model and then one opens the shard's packs, for 0.7 s in all.
