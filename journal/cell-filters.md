# Metadata filters in the cell index

[filter-index.md](filter-index.md) has since replaced the plan and the lists that are described here.

## Problem

On the slice, filters took about a quarter of the scan time and made the tail. A search of format 3 is so cheap that the work in each of a
node's 460 segments shows. In a shard among 400, neighboring rows share no metadata, so runs save nothing. In a profile of filtered
searches, about 40% of the time was in dictionary lookups, postings, row tests and the translation of bitmaps into slots.

## Changes

1. The check for unreadable dates made a cold lookup in every segment for every range. Each segment now has a Bloom filter of the types of
   its fields' values, and is skipped unless it may hold such a value.
2. The choice between testing rows and building bitmaps rested on 32 sampled rows, which cannot tell 1% from 0.001%, and ignored the wide
   conditions of a narrow conjunction. It now evaluates up to three whole segments, and extrapolates their share and cost. The ends of
   intervals, negated conditions, postings and ordinals are prefetched.
3. A row test rejects most values by the first keys of two dictionary blocks, without decoding.

## Results

`search_benchmark --count 12000000 --shards 6 --label-stride 67 --threads 4 --concurrency 4` on an 8-core Zen 5 virtual machine, in
microseconds per search. The threshold is the shard's best distance or its k-th. Change 1 is in both versions, and was not timed alone.

| Filter | Best, before | With 2 | With 2 and 3 | k-th, before | With 2 | With 2 and 3 |
|---|---|---|---|---|---|---|
| None | 1,035, 925 | 1,093 | 1,778, 1,040 | 1,900, 1,777 | 1,666 | 1,538, 1,586 |
| Equality | 2,715, 2,358 | 2,561 | 2,795, 2,778 | 4,425, 3,887 | 4,210 | 3,579, 3,836 |
| Conjunction | 4,634, 3,922 | 3,915 | 3,692, 4,067 | 7,558, 6,381 | 5,032 | 5,596, 6,307 |
| Range | 2,882, 2,640 | 2,325 | 2,346, 2,724 | 4,417, 3,949 | 3,238 | 3,121, 3,744 |
| Wall | 2,631, 2,452 | 2,156 | 2,322, 2,297 | 4,080, 4,052 | 3,547 | 2,951, 3,530 |

The filtered means are 11% to 20% lower at the k-th distance. But the unfiltered search, whose code did not change, differs by 15% too, so
these runs do not establish a gain. At the best distance, equality may be 10% slower. Change 3 shows no gain of its own. The guess that
wide filters' bitmaps dominated was wrong: in the profile, the time moved from postings to row tests.

## Lists instead of bitmaps

A narrow filter spent its time on 8 KB bitmaps that were nearly empty, and on lookups that waited for each other. `list_accepted_rows` reads
the postings of the rarest positive condition, tests the other conditions on those runs, and runs each step for 24 tables before the next.
`filter_benchmark --node-shards 1 --rows 5000000 --selectivity 0.0001` gave these microseconds per filter, in one run on a busy machine,
so they show a direction only:

| Filter | Bitmaps | Lists |
|---|---|---|
| Equality | 520 | 364 |
| Conjunction | 1,358 | 1,238 |
| Range | 270 | 236 |
| Wall | 816 | 615 |

At a share of 1%, lists were up to three times slower, so the plan uses them only for narrow filters. Their larger purpose is that the
search gets its rows without scanning bitmaps.

The same benchmark showed a regression in memory. Since `deny` ignores punctuation, a value such as `client-7` was stored twice, as its key
and as its spelling, and the tables took 59.7 bytes a row instead of 39. A spelling is now stored as edits of the key, which gave 43.4, on
2 million rows.

## The plan

With six shards of 5 million rows and the metadata of 400 shards, filtered searches took about 80% of the scan time. Three things were wrong. The slot
filter cleared 3.75 MB of bitmaps for a few hundred rows. It was chosen below a fixed share of 2%, although its cost grows with the shards of a request
and that of testing matches does not. And a search with a limit planned as if it needed k hits.

`FilterPlan` now compares those costs. The slot filter is a list of slots for each partition, which becomes a bitmap only when the partition is scanned.
A search that changes its plan starts again with the limit that it has reached. Row tests are prefetched 16 at a time.

Milliseconds per request of six shards, with k = 6 and six threads, before and after this and the lists above, which were not timed apart:
`search_benchmark --count 30000000 --shards 6 --label-stride 67`, 400 queries, one run each unless several are given. The unfiltered row, whose
code did not change, shows the noise.

| Filter | Unlimited, before | After | Limited to the best distance, before | After |
|---|---|---|---|---|
| None | 0.78 | 0.83 | 0.36 | 0.41 |
| The mixed profile's | 3.3, 3.0, 2.8 | 2.3, 2.2, 2.1 | 2.1 | 1.0, 1.1, 1.0 |
| Equality, 0.002% | 7.1 | 3.0 | 6.6 | 3.8 |
| Equality, 0.02% | 7.7 | 3.3 | 9.7 | 2.8 |
| Equality, 0.2% | 12.0 | 5.4 | 7.4 | 3.9 |
| Equality, 1% | 9.1 | 9.3 | 1.3 | 0.8 |
| Equality, 5% | 3.0 | 1.8 | 0.7 | 0.5 |
| Conjunction, 0.002% | 12.4 | 4.4 | 11.5 | 4.6 |
| Conjunction, 0.02% | 14.7 | 11.4 | 14.4 | 13.0 |
| Conjunction, 0.2% | 23.8 | 22.9 | 2.0 | 3.0 |
| Conjunction, 1% | 5.7 | 9.3 | 1.0 | 1.3 |
| Conjunction, 5% | 2.5 | 3.4 | 0.6 | 0.8 |

Wide conjunctions did not gain, and may have lost. On one shard with whole contracts, conjunctions took 1.4 to 1.8 ms after and 1.0 to 1.3 ms before,
in runs that were not alternated. Dropping the matches that bitmaps reject before ordering them came later: it removed a function with 11% of that
profile, and was not timed on a quiet machine.

Scoring a few listed rows directly was not built, because the kernels already skip every partition and word without one.

## What remains

Between 0.2% and 1%, an unlimited search tests nearly four times the k / share matches that it needs, because its limit tightens slowly. Scanning with a
guessed limit and testing afterwards would save most of those tests, and widen the scan.

A narrow filter still costs a few microseconds in each segment, mostly cache misses in its dictionary, and a conjunction pays a miss for
each row of its rarest condition. One dictionary for a whole layout, with postings in slot order, would remove the former. It was not built.

Huge pages for the whole heap (`MALLOC_CONF=thp:always`) showed no gain in `filter_benchmark` with 2.5 million rows on a busy machine, and took
12% more memory.
