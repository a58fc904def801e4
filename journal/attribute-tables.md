# Attribute tables

This replaces the design of [range-filters.md](range-filters.md).

**Problem.** The metadata index of a segment had four faults, each shown by one request.

| Fault | Effect |
|---|---|
| Every attribute held a copy of its field's name | A write of 4.6 MiB exceeded a cap of 3 GiB on every replica, also after restarts |
| The writer sorted a full segment's attributes | With 100 values a passage, the shard was excluded for 4 s |
| A filter ran to its end under a lock that writes need | 10,000 ranges blocked all searches for 20 s |
| Nothing verified the attributes | A flipped bit could show a passage through a wall |

Also, 30% of the mixed searches have a filter that never recurs, so the cache of bitmaps was of no use to them.

**Choice.** Immutable tables with a sorted dictionary, posting lists and each row's ordinals, in bit-packed arrays under one checksum.
The writer builds one per 128 rows, and maintenance merges them up to 16 MiB. Readers take no lock, and a filter is evaluated one
condition of one table at a time.

## Options

| Option | Result |
|---|---|
| One dictionary per shard | Not built. It saves a binary search per segment, but needs reference counts and a concurrent ordered map. |
| Bit-sliced columns without posting lists | Not built. An equality would read about 6 MB at 5 million rows. |
| Filters as masks in layout order | Not built. It needs 4 more bytes a row, for an estimated 4% of the mixed cost. |
| Tables with one entry per row | Setting and counting bits took 112 µs per mixed search. Rows of one contract share a word, so each store waited for the one before. |
| That, with eight interleaved parts of each posting list | 108 µs against 132, on a busier host. Replaced by the next. |
| **One entry per run of rows with equal attributes** | 23 µs on such a host. With three smaller savings in rows and layouts, the node went from 1,597 to 1,463 MiB. |
| Comparing the accepted rows, against a pruned scan with their bitmap | At 2%, 1,120 against 970 searches/s. At 4%, 680 against 1,050. So the limit is one row in 40. |

All figures are for 5 million passages of the mixed profile on four Zen 5 cores.

A wide filter gets no bitmap, because testing the attributes of the few near rows is cheaper. Metadata correlates with the text, so a sample
can mislead. A search therefore builds its bitmaps after all, once its tests have cost as much.

## What was left

With hundreds of shards, a shard holds about one passage of a contract, so there are no runs. Each distinct value then costs its bytes plus 5
in every segment, and each occurrence 4. For the eight fields of the mixed profile that is an estimated 70 to 100 bytes a passage, which
does not fit the budget of 256. Removing each field's common prefix would save a part of it.

A lookup costs about 2 µs per segment and value, nearly all in cache misses.

## Without runs

With 100 shards a node, testing each shard's buffered rows took 40% of the scan threads, and the tables 82 bytes a row.

- The dictionary is now front-coded in blocks of 16, without each field's common prefix, and holds the posting counts.
- A frequent field has a column of ordinals, so a further condition costs one read for each remaining run.
- A segment counts the filters that it evaluates. Its buffer is flushed after 16, and tables are merged once filters have spent as much
  on them as the merge costs. Without filters, nothing more is rewritten.

`filter_benchmark`, one run each, side by side. The times are microseconds for all bitmaps of one filter.

| Rows | Tables | Bytes a row | Equality | Conjunction | Range | Wall |
|---|---|---|---|---|---|---|
| 100 × 5,000 | Old | 82 | 683 | 1,044 | 581 | 681 |
| | New | 45 | 273 | 525 | 155 | 380 |
| 2.5 million, no runs | Old | 77 | 603 | 1,383 | 326 | 622 |
| | New | 39 | 411 | 1,236 | 292 | 585 |
| 2.5 million, runs of 50 | Old | 1.9 | 177 | 227 | 125 | 243 |
| | New | 1.1 | 175 | 149 | 84 | 232 |

Searching 16 segments' dictionaries in turn, so that their cache misses overlap, gained nothing in that benchmark, and was removed. That was wrong:
in the real cluster, with half of the nodes using it, filters fell from 0.48 to 0.36 of the kernel's time.

Large shards without runs are still limited by their postings, and 39 bytes a row still exceed the memory budget. The eight fields carry about 12.
Columns without postings were not built: each condition would read 10 MB at 5 million rows.
