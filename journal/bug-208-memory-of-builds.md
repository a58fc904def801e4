# Bug 208: distinct numbers or many fields exhausted a node's memory

## Found by

An independent tester (a model).

## How it showed

70,000 passages of distinct numbers (105 MB), or four documents of 8,000 passages with 2,200 fields, took a node beyond 2 GiB, and again after each restart.

## Cause

The heap profiles are from jemalloc. The report had read two causes, and the profile found two more.

| Input | Where the memory went |
|---|---|
| Numbers | A word segment was limited by its text alone, and held every term as two strings before it sorted them. |
| Numbers | Each thread's `TermInverter` gave every key that the model does not know a hash entry and a chunk of 64 bytes: 1.35 GB of a heap of 1.45 GB. |
| Numbers | The term directory had an entry for nearly every occurrence, and its build took 450 MB before it wrote its table. |
| Fields | The attribute buffer counted a document's shared attributes for each row, and so wrote a table with all fields for every few rows: 573 MB for one document. |

## Fix

- The word builder writes its terms in order, without a list of them. It estimates its peak from its occurrences, words and bitmaps, and ends a segment at 256 MiB, after any passage.
- The inverter keeps lists for 400,000 large keys of a partition, and sorts the occurrences of any others.
- A layout with over 4 million posting lists, and over 32 for each row, gets no term directory.
- Equal successive attributes count once, also when a compaction passes them as separate objects. A buffer may hold 1 KiB for each field. Attributes are extracted 16 MiB at a time.

| Peak of the node, with four threads | Numbers | One document | 6,000 passages with 2,200 fields and distinct metadata |
|---|---|---|---|
| Before | 4,062 MiB (profiled) | 1,689 MiB (profiled), and a 503 after 10 s | 632 MiB |
| With the word builder and the attributes | 3,397 MiB | 431 MiB, and a 200 after 0.4 s | 311 MiB |
| Also with the inverter, sorting all large keys | 1,820 MiB | | |
| Final | 1,014 MiB | | |

Two attempts failed. Sorting the occurrences of all large keys raised the build of an ordinary layout from 1.2 to 1.8 s of processor time, so the lists stayed for the first keys.
Reserving the directory's table exactly, and freeing the workspaces before it, left the peak at 1,802 MiB.

## Cost

In three alternating runs on a busy machine, a segment of the shared passage files took 7.1 µs a passage (before: 7.1 to 8.4), and has the same size. The layout of 400,000 rows took 1.1 to 1.4 s
of processor time (before: 1.1 to 1.3), and has the same size too. A search of a layout without a directory looks its terms up in each partition, which was not timed.
The limits are for one build, and each thread can run one.

## Tests

`WordStoreTest.ends_a_segment_early_if_its_words_are_distinct` and `AttributeIndexTest.rows_with_many_fields_share_their_tables` check the limits.
`TermInverterTest` checks the postings beyond the limit of lists, and `WordSegmentTest` the order on which the builder relies. No test measures a node's memory.
