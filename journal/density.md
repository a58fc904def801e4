# Where a passage's bytes go

The targets are 180 bytes of memory and 380 of disk. Release 0.2.0 took 256 and 553 among 5 million passages. A further passage takes about 195 bytes
of memory, by the sum below. Disk was 591, and is [378 now](#result-for-the-disk). All figures are for the mixed profile, with 703 bytes of text and 50 passages a document. They are single runs unless stated otherwise.

## Memory

The layout's rows come from [`index_memory.cpp`](../experiments/density/README.md) with 2 million passages in one layout. It ran before layouts had a term dictionary.

| Structure | Bytes a passage | Note |
|---|---|---|
| Postings in tile maps | 87.2 | 81.4 postings of 0.13 lists |
| Postings in slot lists | 29.0 | 13.6 postings of 0.91 lists |
| Hash tables of the partitions' terms | 11.1 | |
| Filter index | 15.9 | Eight fields |
| Fingerprints | 3.8 | 15.2 before the second change below |
| Coordinates | 7.6 | |
| Slot to row, row to slot, duplicate lists | 3.8, 4.0, 0.2 | |
| Cones and centers | 0.6 | |
| **Layout** | **163.2** | 174.5 before |
| Text digest, row checksum | 16, 4 | |
| IDs, versions and ID table | 3.3 | 28.2 before the first change below |
| Attribute tables | 1.1 | |
| Packs' offsets and metadata runs, RocksDB's Bloom filters | About 2, 4 and 1.3 | From the code and `sst_dump` |
| **Sum** | **About 195** | 231 before both changes |

An empty node with the fitted model has 85 MB of anonymous memory, and 40 MB of mapped files. With a million passages it had 336 MB after a restart, before both changes. That is 251 bytes a passage more,
of which the table explains 231. I did not attribute the rest; the block cache of 16 MiB and partly used huge pages would cover it. After the load it had 392 MB.

**The peak is the larger problem.** It was 1,055 MB in that restart, and 1,110 MB in the load. A restore holds all encoded vectors and the new layout, and each building thread has a workspace for a whole partition.
I did not separate the part that grows with the rows, nor run 13 shards in 24 GiB.

### Runs of IDs

The passages `X#0`, `X#1` and so on have consecutive versions, so a segment now stores the ID and version of a run's first row only. The ID table hashes `X` with `N / 16`, and has one entry for those rows.
`row_store_cost.cpp`, 5 million rows, three alternated runs on a busy Xeon virtual machine. The times include formatting the ID.

| IDs | Bytes a row, before and after | ns a put | ns a random lookup |
|---|---|---|---|
| `deal-N#M`, 50 a document | 48.2, 23.3 | 624 to 657, 365 to 389 | 939 to 1,060, 848 to 1,066 |
| A path of 63 bytes, 50 a document (one run) | 103.2, 25.2 | 709, 428 | 1,099, 1,145 |
| Plain IDs | 52.2, 52.7 | 599 to 641, 657 to 715 | 849 to 995, 1,133 to 1,225 |
| One passage a document (one run) | 49.2, 51.3 | 598, 739 | 1,011, 1,148 |

So plain IDs pay about 10% on a put and 25% on a lookup of the row store. One entry for a whole document would save another 0.5 bytes, but passages that are written out of order would then all share one hash.
With 16, at most 16 entries do. A node with a million passages had 36.8 MB in the segments' and slots' mappings, instead of 54.3.

### Short fingerprints

A fingerprint lets a merge unite equal vectors without their encoding, and lets the scrub compare a row. Only the first needs 120 bits, because a collision there is a wrong answer.

| Option | Verdict |
|---|---|
| 4 bytes, and equal text digests as the proof | The digest omits a text's margins, and I did not establish that the vector does. Texts that differ only in ignored characters would not be united. |
| 4 bytes, and a comparison of the postings | A merge would have to invert both rows' lists. |
| 12 bytes | Saves only 3.8. |
| **Whole in small layouts and for slots with several rows, otherwise 4 bytes** | Chosen. Saves 11.4 in layouts of 500,000 rows or more. |

A vector that was alone in a large layout keeps a slot of its own when copies arrive, until the next restart. So each vector has at most one more slot for each large layout that was merged. I did not
measure that after a load; 4.8% of the mixed corpus are copies, which bounds it. The scrub now compares 24 bits of the digest and the size, beside the cell, the coordinates and the partition's checksum.

### Plan

All savings are estimates. None needs a stored format.

| Step | Saves | Design |
|---|---|---|
| Denser tile maps | 25 to 35 | They take 8.6 bits a posting, and the logarithms of the gaps sum to 3.1. An Elias-Fano list takes about 2 bits more than those, and 1 more where gaps are uneven. Stage 1 needs the tile bits, so keep them, and pack the lanes: 6 bits each and a unary count, where a tile with one to three lanes now takes 8, 24 or 40 bits. Count the tiles by their lanes first. It costs stage 3 a select, so measure the search too. |
| Rare terms once for each layout | 12 to 16 | Slot lists and hash tables take 40 bytes for 13.6 postings, of which 13 are keys, references and counts. With a dictionary for each layout, a rare term needs one list of layout slots, with Elias-Fano coding. |
| Text digests out of memory | 12 | Only `collapse: true` reads them for more than the final hits. Keep 4 bytes to rule out equality, and read the rest from the record. Or map them from an unlinked file. |
| No row-to-slot array | 4 | It serves filters by bitmap, so this trades against narrow filters. Do it last. |
| One restore at a time builds its layout, from the mapped vector file | The peak | The encoded vectors, 135 bytes a row, then stay in the page cache. Thirteen shards that restore at once would otherwise need about 22 GB for vectors and layouts alone. |

The first two reach about 150, and the second and third alone about 170.

## Disk

One million passages after a load, by `du` and `sst_dump`:

| Structure | Bytes a passage |
|---|---|
| Text packs | 288.7 |
| Vectors and their slots | 134.5, 12.0 |
| Word index | 93.4 |
| Records | 48.2, of which 32 are three digests |
| ID table with its Bloom filter | 8.3 |
| State and log, just after the load | 6.6 |
| **Sum** | **591** |

zstd 1.5 on the texts of 4,000 passages, each by itself, with a dictionary of sampled earlier ones:

| Dictionary | Level 3: bytes, µs | Level 9: bytes, µs |
|---|---|---|
| 128 KiB, as today | 270, 12 | 239, 36 |
| 1 MiB | 231, 18 | 195, 44 |
| 4 MiB | 210, 17 | 172, 43 |

The corpus is spliced from 44 MB of sources, which flatters large dictionaries. Repeat this on real contracts before building it.

### Plan

| Step | Saves | Design |
|---|---|---|
| Store no terms in the vector file | About 125 | Keep the cell and the coordinates. A start derives the terms from the texts, and checks the whole vector against its logged digest. That costs decompression and tokenizing, at most the 8 µs of a whole embedding, or 40 core-seconds a shard. Repair by copy and the scrub need the same step. A new file version, with a converter. |
| One dictionary file of 1 MiB for many packs | 40, and 5 for the packs' copies | Erasure must rebuild the dictionary and its packs when a sample dies. With eight times the samples that happens sooner, so sample only sentences that many documents share. Pack format 4. |
| Level 9 for full packs, in the background | 31 to 36 | It needs no format. It rewrites each pack once, at 40 µs a passage. |
| Shorter frames and checksums | 8 | In the same pack format. |
| No `text_hash` beside the digest | 8 | Database format. Old entity tags need it, so only for new records. |
| Word pairs from one passage in 16 | 13 | Four times the reads for two common words: [word-index.md](word-index.md). Do it last. |

The first three reach about 390, and the first five about 370. Without the first, the target is out of reach.

### Result for the disk

That last sentence was wrong. The vector file kept its terms, and the bytes came from a better code for the texts.

| Step | Bytes a passage | Entry |
|---|---|---|
| Symbol-coded texts | 289 to 114 | [symbol-coding.md](symbol-coding.md) |
| Sixteen vectors in a record | 147 to 129 | [vector-files.md](vector-files.md#sixteen-vectors-in-a-record) |
| Record runs, and zstd for the last level of two more tables | 63 to 47 | [record-runs.md](record-runs.md) |
| Golomb codes and shorter entries in the word index | 93 to 88 | [word-index.md](word-index.md#a-smaller-index-built-faster) |

Alternated runs with a million passages, on eight cores of an idle AMD EPYC machine. The later commit also has other changes.

| | `cebb950d` | `4899a7e8` |
|---|---|---|
| Disk, bytes a passage | 588.8, 590.6, 591.3 | 379.7, 379.9, 379.6 |
| Load, s | 9.8, 13.4, 12.5 | 13.1, 12.9, 12.7 |
| The node's core-seconds until it is idle | 59.1, 77.9, 70.1 | 60.5, 61.7, 60.9 |
| Restart, core-seconds | 8.7, 8.8, 8.3 | 7.6, 8.0, 7.7 |
| Slowest of 50 counts of two words, ms | 32.3, 30.4, 29.8 | 31.2, 26.5, 24.3 |

The earlier commit's runs vary too much to show whether the load is slower. Two trainings, about 2 s in which the writes can wait, are a fixed part of the later ones.

One run with 13 shards of 5 million gave 377.9 bytes. What was left then, and is continued in [node-peaks.md](node-peaks.md):

- **The load's peaks.** At 228,000 passages/s on 32 cores, the disk reached 486 bytes a passage (29.4 GiB), and anonymous memory 402 (24.3 GiB, against 195 afterwards). Neither is attributed. Print the kinds of
  the largest sample first. I suspect compactions of the last level, which have a low priority, and layouts that await their merge. Writes should then wait for both, as they do for packs.
- **The erasure** of that node had not ended when the run was stopped, after roughly two minutes. One shard of 2 million took 57 s on the busy machine, and I suspect the word segments, which are all built again.
- **The start** took 85 s on six cores, or 6.7 µs a passage, where 5 s for one shard on three cores allow 3. In a profile before the last change, the layout had 48%, the restore 34%, and the tree of records 15%.
  The tree could take its hashes from the restore's pass. Deferring it instead would let a differing replica serve for longer.
