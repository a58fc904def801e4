# Compressing texts that are read one at a time

A passage took 1,110 bytes of disk, and the target is 600. On the mixed corpus a stored row has 885 bytes, of which 174 are metadata.
Vectors take 140, and records and IDs 50 to 90 once RocksDB compresses the records. That leaves about 350 for the row.

8,192 consecutive rows, zstd 1.5.4, processor time on a busy machine, one run each:

| Dictionary | Rows per frame | Level | Bytes a row | Compress, µs a row | Decompress, µs a frame |
|---|---|---|---|---|---|
| None | 1 | 3 | 525 | 8.2 | 3.1 |
| None | 16 | 3 | 297 | 4.0 | 15.7 |
| Trained by fastCover, 128 KiB | 1 | 3 | 258 | 5.5, and 1.9 to train | 1.9 |
| Sampled rows, 32 KiB | 1 | 3 | 306 | 5.1 | 1.5 |
| Sampled rows, 64 KiB | 4 | 3 | 251 | 4.3 | 5.0 |
| Sampled rows, 128 KiB | 1 | 3 | 261 | 5.2, and 0.6 to build | 1.3 |
| The same | 1 | 6 | 241 | 28.0 | 1.5 |
| Sampled rows, 256 KiB | 1 | 3 | 240 | 5.1 | 1.2 |

I expected the trainer to win clearly. It gains 1%, and its fragments cannot be traced to their rows, so erasing any passage would
mean training and compressing again. A dictionary of 170 sampled rows lists their versions, and changes only if one of those dies.

| Scope of a dictionary | Verdict |
|---|---|
| The shard or the model | Files with a life cycle of their own. One deleted sample recompresses the shard, and a model cannot forget. Not built. |
| One pack | 19 bytes of memory a passage. Not built. |
| Sixteen packs, each with its own copy | Packs stay self-contained for 5 bytes a row. But the scan evicts a shard's 38 dictionaries from the caches: in a micro-benchmark a row took 3.7 to 4.2 µs, against 2.6 with 10 dictionaries and 2.1 with one. |
| Up to 256 packs, later 1,024 | Chosen. Every 16 packs a new dictionary is tried, and taken if it compresses a fifth better. |

On the following four packs, level 3 gave 289 bytes in 7.0 µs, and level 1 gave 321 in 5.9 µs. Level 1 with a 16-bit hash table
and matches of at least 6 bytes gave 309 in 4.6 µs. That was chosen, because compression was the largest cost of a load.

A database of one million passages has 525 bytes a passage. As one of 400 shards, where neighbors share no metadata, it has 563.

## Fetch

`storage_benchmark --count 1000000` on an idle Zen 5 machine: a warm random fetch with its parse takes 5.8 µs. Uncompressed packs had
taken 2.0 µs on another machine. Ten cold texts take 768 to 884 µs one after another, and 229 to 273 µs when `POSIX_FADV_WILLNEED` starts all reads first.
The node tries `RWF_NOWAIT` first, so a warm request pays no extra system call.

## Load and size shortly before `baf6e47`

In single runs with the mixed corpus on one AMD Zen 5 virtual machine, three 8-core nodes loaded 130,400 passages/s into 2 shards. At 5
million passages, each took 534 bytes of disk. With 10 million, a node used 2,676 MiB of memory, and 2,794 after two storms.

## Room for format 3's vectors

A format 3 vector took 189 bytes on the mixed corpus (122 terms as varint gaps) plus a 12-byte slot, against 140 before. That would have
been 595 bytes a passage, and the limit is 540.

| Change | Bytes a passage | Cost | Kept |
|---|---|---|---|
| Exp-Golomb gaps, with an order that follows the previous key | -40 | None measured | Yes |
| The same with the order one, two or three bits higher | -35, -27, -15 | | No |
| Huffman coding of the varint bytes, estimated from their entropy | -29 | | No |
| zstd level 3 with a 17-bit hash table, and no dictionary ID in a frame | -12 | 4.7 µs a row instead of 4.2 | Yes |
| Level 3 with its default table; level 5 | +11; -25 | 5.1; 18.9 µs | No |
| A 256 KiB dictionary at level 3 | +1, because each pack stores it | 5.6 µs | No |
| LZ4 for the last level of the ID table | -13 | A lookup of an existing ID decompresses 4 KiB | Yes |

An ideal code for the gaps' bit widths would save only 6 bytes more than Exp-Golomb. The row figures are from 11,808 rows after the
dictionary's own pack, and the ID table's from 2 million passages of one shard in 400, one run each. Shorter checksums and frames without
zstd's magic number would save 8 more bytes, but need a new pack format; they were not built.
