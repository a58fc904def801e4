# Where texts are stored

A search fetches ten texts. With texts as RocksDB rows, a profile of 3,000 queries/s over one million passages
showed 203 µs a query in the node's read threads, beside about 1,200 µs of scanning. The floor is one read of 800
bytes from the page cache: about 2 µs a text on this virtual machine, most of it cache misses in the kernel.

## Tuning RocksDB did not reach the floor

A profile of a random `Get` had 19% in the binary search of the table's index, 26% in the page cache lookup and copy of
a 4 KiB block that usually spans two pages, and the rest spread thinly. Debian builds the library with assertions and
sync points, and without hardware CRC32C.

`storage_benchmark --count 1000000` on tmpfs, one run each, on a machine that was overloaded by other work. Only the
order is meaningful.

| Texts in | Fetch, µs | Written, bytes a passage |
|---|---|---|
| Tables with 4 KiB blocks and the block cache | 12.4 | 3,107 |
| The same without the block cache | 10.2 | 3,103 |
| 2 KiB blocks, no cache | 11.2 | 3,123 |
| `allow_mmap_reads`, no cache | 6.7 | 3,107 |
| The same with 1 KiB blocks | 7.4 | 3,150 |
| Blob files | 9.3 | 2,456 |
| Blob files and `allow_mmap_reads` | 10.0 | 2,456 |
| Tables, 8 shards | 16.2 | 4,221 |
| Tables split by shard, 8 shards | 9.5 | 4,300 |
| Blob files, 8 shards | 13.4 | 2,543 |

I had assumed that keys by ascending version would never be compacted. They are moved down without a copy, but
RocksDB 7.8 then rewrites each bottommost file once after a snapshot is released: 190 of 240 compactions in a load of 5
million, and 11 core-seconds more during the following restart.

## Options outside RocksDB

| Option | Verdict |
|---|---|
| The log's file is the text store, as in WiscKey | Writes each text once. But commits need two fsyncs, and garbage collection has to move pointers while entries are applied. Not built. |
| An append-only text file beside the database | After a power loss the applied state can be ahead of the file, so it needs an fsync in every apply, or a redo pass. Not built. |
| Rows first, immutable packs later | Chosen. The write path and its crash argument stay as they were, and a pack replaces the rewrite that RocksDB did anyway. |

Alternating runs on an idle machine, three each, `storage_benchmark --count 1000000`:

| | Rows (3122a94) | Packs (5c033a5) |
|---|---|---|
| Fetch, µs | 6.89, 6.81, 6.47 | 2.12, 1.99, 2.02 |
| Written, bytes a passage | 3,188, 3,166, 3,107 | 2,603, 2,522, 2,522 |
| Apply, µs a passage | 8.43, 8.47, 7.88 | 9.69, 9.21, 10.39 |

Apply became slower by 1.3 µs; I did not find out why. The other costs are 6 bytes of memory a text, one open file per
8,192 versions, and deleted texts that stay in a pack until its rewrite. Shards below 8,192 versions gain nothing.

## In the running node

Processor time of the read threads per query, through HTTP, one million passages, one run each on a busy machine:

| Step | µs a query |
|---|---|
| Rows | 203 |
| Packs | 81 and 87 |
| Replies built from the stored bytes, with no parse and no allocation | 65 |
| Packs mapped into memory (`EnvOptions::use_mmap_reads` in `TextPack::open`) | 43 |

Mapping would save another 1.6% of the node's time. It was rejected: a read error or a truncated file becomes SIGBUS
instead of an error that the node recovers from, and the texts that were read count as the process's resident memory.

The event loop takes another 37 to 57 µs a query, more than half of it in the kernel's sockets and wake-ups. The fence
adds no message with one replica, and one round per loop iteration with more.

## Scrub

Until the scrub, damage to a pack was found only by a read, and then cost the node its whole database. Rot on a second
replica in the meantime would have left one copy without anyone knowing.

Routing the scrub through the ordinary read path was rejected without building it. One flipped bit would rebuild every
replica of the node, and a shard with one replica would take its node out of service at every pass. The scrub therefore
reads without reporting a failure, and rewrites the one pack with texts from a peer.

## Tail packs

With 400 shards of 5,000 passages no pack is ever complete, and each text was a RocksDB read of about 20 µs. Stored partial packs would each
need a dictionary of their own, for erasure, and 100 dictionaries on a node are always cold. An uncompressed copy triples the disk. Neither was built.

A tail pack is an unnamed file, so it has no format and no recovery, and its dictionary is only in memory, so all shards can share one.
On 12 nodes on one machine at 4,000 searches/s, p50 and p99 went from 22 and 36 ms to 17 and 26 ms once the packs existed. Unpaced, writing them
took 5 core-seconds a node at once, and 13,000 searches were refused, so they now use the background budget.

## Memory

A node with 10 million passages, by `smaps` and a heap profile, in bytes a passage: codes 128, layouts 89, other row arrays 41 (15 of them
the ID), the ID table 8, pack offsets 4 to 6, and attributes 3. About 170 MiB is fixed. So the excess at 25 million, where the limit is 277, was structural.

Versions in 32 bits, ID offsets in 16 and pack offsets in 16 save 4, 2 and 2 bytes. After a start, that node went from 2,748 to 2,759 MiB
to 2,656 to 2,688. A storm under searches adds about 125 MiB, and a second one 10 to 20. If that part is fixed, 25 million passages
extrapolate to 274 bytes each; if it grows with the rows, to 282. We did not run that size, and did not reproduce the rehearsal's 339.
