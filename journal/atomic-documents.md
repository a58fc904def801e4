# One log entry for each document write

## Problem

A document's passages were hashed to all shards, and [a lock queue](document-order.md) ordered its writers. Readers were not ordered: during 30
amendments, 32 of 377 full answers mixed two versions. A failed write left a mixture, which needed marks, change records and fencing tokens to be
recognized and repaired. Each write visited every shard, so 3,000 files took 325 s on 400 shards. A page of five passages read the whole document.

With a document on one shard, one log entry can replace it. The store, the index and all readers already exposed only the states between entries.

## Who decides an amendment

An amendment keeps the stored fields that it does not name, and walls may refuse it, so its result depends on the stored metadata.

| Option | Result |
|---|---|
| The applier merges the metadata and checks the walls | No read and no conflict. But every rule about fields, walls and files would become a log format that later releases must replay, and each entry would carry all walls. Not built. |
| The gateway decides, and the entry expects the passage count and the highest version | Any two concurrent amendments conflict, also if they have the same metadata. Not built. |
| The gateway decides, and the entry expects a digest of the distinct metadata | Chosen. The decision is a function of exactly that, so a state that has changed and returned is no conflict. The read may be stale. |

A conflict costs one wasted entry. With 16 clients that all give one document other metadata, the median write took 97 to 116 ms and the slowest 0.7
to 1.2 s. Under the lock queue, these were 1.4 to 1.5 s and 1.7 to 1.8 s. Conflicts have no queue, so a slow writer can lose to fast ones until its 10 s
end. If that matters, leave the fields that the line overwrites, and no wall uses, out of the digest.

The lines of one document in a request become one mutation. Separate mutations could overtake each other after a conflict, and a request with 4,096
lines for one document would embed all of them. If the schema refuses the combined metadata, the lines are sent one per round to find the cause.

For a list of IDs, only the chosen document is compared. Comparing all would need a transaction over shards again. Two concurrent writes can thus
create two documents from one list, which loses nothing.

Two attempts of one such line could still choose documents on two shards, and both apply. A barrier on each listed shard ended only an attempt that
was already in a log. Now the shard of the last ID decides: it records either the line's outcome or the choice of another ID, and later attempts
follow that choice. A line that chooses another shard pays one more log entry, as it did for the barriers. A new file pays nothing.

## The document's row

| Option | Result |
|---|---|
| Scan the IDs `X#...` | Linear in the document, in the wrong order, and a seek in every table file. |
| A row for each document and distinct metadata | Needs a seek without a Bloom filter, in a column family whose blocks hold whole log entries. |
| A row only for documents that no put has touched | Restored and edited documents would stay slow. |
| One row, updated for every passage, with up to 8 distinct metadata | Chosen. A new document costs one negative lookup. With more metadata, readers visit the records. |

The row has the indexes as runs. A bitmap would take 15 KB for the single passage `customer#120045`. A page's digest comes from two sums over the
passages, so a put updates it in constant time, and a wall's reader can compute it for the visible passages alone. The row overwrites metadata without
leaving a tombstone, so an erasure now always compacts its column family.

## Outcomes by line

Request records held versions by position in a batch, and request IDs depended on the batching, in four releases' variants. Copied to the children of
a split, such a record would acknowledge the wrong lines. A mark such as "all lines below N are decided" is smaller than a list, but wrong: a gateway may
refuse a line in one attempt and send it in the next. The record therefore lists each line. It is rewritten by each batch, so long requests have one ID
per 32,768 lines. Refused lines need no placeholders any more.

## Metadata once

The log has it once. On a node, the options for the text rows were a reference to a database row, which adds a lookup to each hit of a search, and runs
in the pack's directory. The runs need no lifetime of their own, because a rewrite drops those without rows. For 530 files with two fields and the
loader's own three, they shrink the packs from 287 to 239 bytes per passage.

Records still repeat it, under RocksDB's block compression, and so do an entry in memory and the texts that await a pack. An amendment of 30,000
passages with 15 KB of metadata took each node 3.7 GB and over 10 s, on four cores for the whole cluster. A document is therefore limited to 128 MiB of
repeated metadata. Lifting that needs shared strings in `PassageRecord`, and references in `RecordRow` and `TextBlock`.

## A wrong assumption elsewhere

A list asked each shard for its expected share of a page. With whole documents on one shard, a list of one document on 400 shards would have had 18
passages per page. Shards that may have more are now asked a second time, from the start, so that the page has one state of each.

## Where a write's time goes

[performance.md](../docs/performance.md#documents) has the figures. For 100 passages and 52 KB, the profile is flat: 3 ms in the gateway's workers
(parsing, splitting, embedding, compressing), 1.5 ms on its cluster loop, of which the content digest is a third, and about 5 ms on the nodes. These
steps run one after another, and three of them embed all passages on one thread. Embedding in parallel and splitting during the read were not tried.
