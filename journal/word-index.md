# The word index

`contains: ["PO4471902"]` was refused from 200,000 passages on, and a count of `409A` or `as is` read every text. The only prefilter was the
model's postings, which have no digits and no stop words. The goals for a shard of 5 million on four cores were a count of any two words in 200 ms,
and a selective search in three times a plain one. The index should also serve `OR`, `NOT`, roots and proximity, and cost few bytes, because a
passage should take 380 on disk in all.

Times are from a shared Xeon virtual machine (Emerald Rapids, 2.1 GHz) with a load average of 50 or more on 32 threads. They vary twofold.

## What to store

A read text costs 12 to 14 µs of one thread here, so 200 ms on four cores allow about 60,000 to 80,000 candidates: one passage in 64. Word lists alone
cannot reach that for two common words.

Sizes are for one segment of 65,536 real passages (CUAD and MAUD, 111 tokens each), from `bench/words/word_index_benchmark`.

| Design | Bytes a passage | Two common words | Result |
|---|---|---|---|
| Word lists only | 49.5, of which 41.5 are postings | Reads up to 80% of the texts | Too slow |
| Word lists and positions | 150. The positions' 100.5 are computed for an ideal code, and were not built. | No read, for any phrase | 40% of the whole disk budget |
| Lists for all pairs that 32 passages share | 121 | No read | Too large |
| Lists for the pairs that one passage in 64 shares, as offsets | 96.7 | No read, or at most 1 in 64 | The first version |
| The same, as ranks among the passages with both words | 75.8 | The same, but both words' lists are decoded | **Chosen** |
| The same with ranks rounded, so that each pair leaves a quarter of the allowed reads, or all | 73.7 or 69.2 | Always reads | Saves too little |
| Ranks, with one passage in 16, 32 or 128 | 62.6, 68.7, 83.6 | Four times, twice or half the reads | `kDefaultPairDivisor` trades bytes for time |

My estimate for the pairs had been 25 bytes as offsets. It was 44, because 49 of a passage's 110 pairs qualify. Ranks brought that to 23.

The benchmark's mixed corpus takes more, 93 bytes, probably because its passages are spliced from unrelated sources and so its words do not
cluster. The texts of that corpus take 287 bytes, and its vectors 147.

Not built:

- **Roaring bitmaps.** A sparse list costs 16 bits a posting there. The interpolative code takes about 5.
- **Texts stored as token numbers,** and scanned. That would replace both the packs and the index, and is the only design that might take fewer bytes
  in all. Each request would read about 750 MB, which fails once the texts leave the page cache.
- **An index in memory.** 76 bytes are 42% of the memory budget, and a start would take two minutes of one core for each shard.
- **Terms in the vector layouts.** They depend on the model, and would be rebuilt at each start.

A list with most offsets was slow to decode: `of` took 42% of a search for `change of control`. Such lists are now bitmaps, for 0.8 bytes a passage.

## Where it lives

Segments are keyed by version and derived locally, so the log, snapshots, backups and the database format do not change, and data of any release
gets an index by itself. One rule covers the newest writes, damaged blocks, damaged texts, a full disk and an upgrade: a row that no intact segment
lists is a candidate. A segment lists its passages, because it is built from the live ones, and an older snapshot may have more.

One segment for each text pack would mean 610 lookups for each term. 65,536 versions need 77, and offsets still fit 16 bits. Merging the small
segments' postings would save building from the texts up to five times, but needs a second builder, and pairs cannot be merged, because their rule
depends on the segment. A load skips the small segments instead.

Building takes 25 to 27 µs a passage here, on one background thread for each shard. A load of 5 million into one shard took 131 s, and the index
was complete 79 s later.

## Across passages

The index knows each passage by itself, with its first and last words. Indexing a passage together with its neighbor would go stale with each put, and
would reveal a hidden neighbor.

A snapshot has no table of IDs, and the database's table is newer than the snapshot. So each segment of rows records, in two bits a row, whether a row
continues a document and whether it continues the row before. The remaining links come from a hash join of the rows that end with the phrase's start
and those that start with its rest.

The wall travels beside the combined filter. Evaluating only the caller's filter and intersecting it with the wall would save the copy, but a
refusal of that filter could then depend on a hidden passage.

## One graph for all readings

The earlier matcher had a pass for each of: gaps, symbols and columns, and a fourth rule set that kept the model's terms consistent with them. Now the
tokenizer emits joins and skips, and both the index and the evaluator follow them. Columns and page labels are no longer guessed.

The evaluator follows sets of nodes, which takes tokens times words for a text and a phrase that both repeat one word. It checks the deadline on the
way, instead of using a linear algorithm for that case.

`tests/unit/words/match_bounds_test.cpp` compares generated expressions with an exhaustive search of all readings. It noticed each of four removals:
the links of inner passages, the wall, the pairs across skips, and the retry after damage. At first it missed the last, because most flipped bits hit
the block that lists the indexed passages, which is safe without a retry.

## Refusing by a fixed budget

The measured rate decided between 400 and 429, so an impossible search got a 429 if its time ended during its first probes. Counting only the texts
before each read did not fix that: at 50 ms, the probes on a freshly loaded index still used the time. Refusing each search with too many candidates
would refuse `of the company`, which nearly each candidate has. So such a search first reads a fixed sample of 256, which needs no scan, and the share of
matches there decides. Below 10 ms no reply of a node arrives in time, so the gateway refuses.

The price is that a search is refused if its matches are rare in the sample but near its query.

## Results

[phrases.md](../docs/phrases.md#figures) has the times. At a million passages, all 58 phrase counts of `measure_phrases.py --check` equaled a plain scan in
Python. Two goals are missed:

- **The slowest pair takes 209 ms.** It is chosen to have just too few common passages for a list. A divisor of 128 should halve that, for 8 bytes.
- **A selective search takes 3.6 times a plain one for an order number, and 8 times for a name.** At a million passages it takes 1.2 and 3 times. Most of
  the 5 ms that an order number adds are some twenty passes over bitmaps of the whole shard, mostly empty. Sets that omit their empty segments are the
  next step. A name also reads all its candidates, up to 5,120, before it searches.

Bitmaps for dense lists, a tighter loop over a text's tokens and skipping empty words were measured only together, in one run each. They took the
slowest pair from 263 to 209 ms, the median pair from 53 to 30, and a search for `change of control` from 59 to 37.

With 203,000 passages on 400 shards, a search for an order number took 10 ms against 3 for a plain one, and its count 16 ms. A count of `as is` took
156 ms, because segments of 128 passages list few pairs.

## A smaller index, built faster

One segment of 65,536 passages, thread time of three runs on the same busy machine:

| Change | Mixed corpus, bytes | Real, bytes | µs a passage |
|---|---|---|---|
| Before | 93.1 | 78.8 | 21.7 to 22.5 |
| A Golomb code where it is shorter, and bitmaps only from 85% of their size | -3.7 | -1.6 | Not timed alone |
| An entry's four numbers in two bytes | -1.8 | -1.3 | |
| Words of up to 12 bytes in one hash slot, and lists by a counting sort | | | Adding: 11.5 to 12.4 became 5.4 to 6.2 |
| Pairs by two counting sorts instead of a hash table | | | Serializing, with both codes: 9.8 to 10.2 became 7.3 to 9.0 |
| After | 87.6 | 75.9 | 12.9 to 15.2 |

Interpolative coding loses about 0.3 bits a posting where a word does not cluster. Real contracts cluster, so they gain less. At 2 million passages, all 58 counts of `measure_phrases.py --check` equaled a plain scan.
