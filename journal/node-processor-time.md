# A node's processor time, and its texts on a slow disk

## Problem

The index alone was three times cheaper than in 0.2.0, but a node with 1 million passages had gained nothing through HTTP. The guess was that most of a node's time lies
outside the index. The targets were a quarter of 0.2.0's time at 30 and 60 million passages, and 12,000 searches/s from one shard on 4 + 2 cores. **Both are missed.**
[docs/performance.md](../docs/performance.md) has the final figures.

## Where the time goes

One node with 60 million passages in 13 shards, before the changes below. It had six cores of an idle Zen 3 virtual machine, and 2,000 mixed searches/s with k = 5 in batches
of 2.3 ms, which is about what a node of 32 groups is asked. Each figure is one run of 7 s under `perf`.

| Traffic | µs a search | p99 at the client, ms |
|---|---|---|
| Mixed | 1,197 | 10.6 |
| The same with the packs evicted, and 21 KB read for each search | 1,346, 1,341 | 10.6, 10.8 |
| With the profile's own k | 1,740 | 14.2 |
| No filter | 1,007 | 9.5 |
| Walls, ranges, conjunctions | 1,437, 1,615, 2,089 | 9.6, 10.2, 12.8 |

**The guess was wrong at this size.** Summed from the profile's symbols, the index is about 70%, the scrub and the writes 8%, wake-ups 7%, texts 6%, and the rest of the event loop 9%.
Work for each segment is about 1%. With 9.5 million passages and 18 hits, texts are 18%. With 100 small shards and fences, the event loop is 43%, spread over cache misses in each replica's state.

## The roofline

An unfiltered search of one layout of 32 million rows, with the limits of one group in 32, does this on average:

| Work | Count | Distinct 4 KiB pages, estimated |
|---|---|---|
| Partitions whose words are bounded | 465 | Up to 465, now about 60 |
| Posting lists found, in 61 partitions | 245 | 490, now about 330 |
| Words whose tiles are weighed, and groups bounded | 483, 730 | 150 |
| Tiles in stage 3, and their postings read | 1,024, 2,309 | 200 |
| Quads scored, and IDs read | 534, about 15 | 170 |

On an Emerald Rapids machine that took 250 µs, and the loops are limited by their instructions: 21 ns for a posting, and 29 for a group. On Zen 3 the same loops took about as long, but each
function that only prefetches took three to four times as long, about 100 ns for each new page. I take that for TLB misses under nested paging; the machines have no counters to confirm it.
At that rate the pages alone cost 150 µs a layout, and the instructions about 200. A node with two such layouts would then need 0.7 ms for the index, which is near what it took. So a quarter of
0.2.0 needs less work, not faster work. Given its best distance in advance, the mixed profile took 199 instead of 383 µs.

## Changes to the index

A harness loaded two builds of the search into one process with 32 million rows, and alternated them over 2,000 mixed queries with AVX2. The figures are the means of each query's median
of five passes, on the busy Emerald Rapids machine. All hits were equal. **The gains on Zen 3, for which the changes were made, were not measured apart.**

| Change | Before and after, µs |
|---|---|
| All of them, mixed | 387, 363; with AVX-512 343, 317 |
| The term directory locates the lists of frequent terms, unfiltered | 258, 252, with a rule that took 2.4 bytes a row more. Now a term needs 96 bytes a partition, and the directory takes 3.1 bytes a row. |
| The cones of all words are adjacent | Nothing measurable here |
| The IDs of several matches are prefetched together, unfiltered, with the directory | 270, 257 |
| A direct scan goes by the bounds of words: a range of 0.01% | 402, 261. It reads 43% of the rows that it read before. |
| The same: a conjunction of 0.01% | 279, 205 |
| The same instead of masks: a range of 0.04%, 0.1%, 0.18% | 524, 393; 408, 495; 519, 839 |
| The same: a conjunction of 0.04%, 0.1%, 0.18% | 578, 423; 791, 759; 908, 988 |

So direct scoring now ends at 0.05%, and for a conjunction at 0.1%. I had expected the words' bounds to rule out 85% of the rows, and they rule out 60% to 75%.

A large symbol table now begins with a huge page, and a row's run is found by interpolation. Those stalls were about 5% of a node's profile with 18 hits. The gain was not measured.

## Texts on a slow disk

Real nodes with 65 million passages and 24 GiB took 4.6 ms for a read of the disk. Only 5.2 of 11.5 available GiB were cached, because the last merges had evicted the packs, and nothing read them
again. All texts of a request were read together after its last query, so one miss delayed all its replies.

| Option | Verdict |
|---|---|
| **Read each query's texts when it ends, and give each miss its own read thread** | Chosen. The scan threads also share the decoding now. |
| **Read the packs and tables in the background whenever they are not cached** | Chosen. It refilled 300 MB within 9 s. It has not run on a large node. |
| Drop the word index from the cache after each write | Not built. It would slow the first phrase searches on every node with spare memory. The packs are read twice instead, which makes Linux prefer them. |
| Lock the packs in memory | Not built. A merge needs that memory. |
| Turn off readahead for the packs | Not built. Cold reads took 4.1 KB a text, with a window of 8 MiB. The scrub and the word index read packs sequentially. |

The warmer waits while the process's memory changes, which covers a start, a load and a merge with one rule. A pass over 300 MB that were all cached took 28 ms in an unoptimized build, so idle passes are 20 s apart.

## Waking the scan threads

The hosts of those nodes withheld 1.6 to 2.5 of their six cores. A request woke one thread, which woke the next, so it waited for each of those cores in turn. A shared condition variable can also
block its notifier in glibc 2.36, until an earlier waiter has run. A request now wakes three threads, each by its own condition variable, the most recently idle first. I could not withhold cores here,
so the gain in latency is unknown. With the texts read for each query, it left the processor time as it was:
586, 575, 619 µs before and 608, 602, 586 after, in turn on 2 million passages and a busy machine.

## Next steps

[scan-overheads.md](scan-overheads.md) has what became of steps 3 and 4.

1. **The gateway limits one shard.** It took 412 µs a mixed search on Zen 3, so two cores end near 4,500/s, whatever the node does.
2. **One layout instead of two** would save 15% to 20%, by the growth of the time with the rows. [shared-layouts.md](shared-layouts.md) has a design with a bounded peak.
3. **Questions** are a tenth of the searches and a third of the unfiltered time: 4,700 tiles enter stage 3, and 240 quads leave it. Their frequent terms are in nearly every tile. Decoding four tiles' lanes at once should save a
   quarter of that stage.
4. **Conjunctions of 0.1% to 1%** take 1.1 ms a layout. A third of that sorts slots by word, and only a fifth of those words can reach the limit. Take the limit from a short direct scan first.
5. **The event loop** is the one thread that every query needs, twice. A scan thread could encrypt and send its reply itself, if a connection's writes had a lock.
6. A failed `RWF_NOWAIT` read starts the disk's read on the scan thread, for about 30 µs. `cachestat` could test first, from Linux 6.5 on.
