# A document's metadata once for its records

**Problem.** Each record repeated its document's ID and metadata. Block compression hid most of that on disk, where a record took 48 bytes, of which 32 are digests. But each copy
passed through the memtable and every compaction, and a document with large metadata multiplied it.

| Option | Verdict |
|---|---|
| Refer to the document's row, which has up to 8 distinct metadata | A start would read one row at a random key for each document, and a ninth metadata needs a second mechanism. |
| The first record of a run holds the metadata | Deleting that passage must rewrite the others. |
| A shared row with a reference count | Independent puts share one write batch, so the count needs pending state like that of the document rows. |
| **An immutable shared row, which the purge deletes** | Chosen. Only the entry that writes it refers to it, so "no record is left" stays true once it is. |

A record in a run is binary, with its constant bytes first and its 32 random ones together, so zstd needs one match a row. Records of earlier releases are still valid, so nothing is converted.

Bytes a passage, by `sst_dump`, for 1 million passages before and 2 million after:

| Table | Before | After | Cause |
|---|---|---|---|
| Records | 48.2 | 37.4 | The runs |
| State, with the log | 6.6 | 3.3 | zstd in the last level, although it now has the runs too |
| IDs | 8.3 | 5.5 | zstd instead of LZ4 in the last level |

## What is left

The limit of 128 MiB of repeated metadata stays. It now comes from memory and from the texts that await a pack. Lifting it takes four steps:

1. `complete_document_passages` copies the metadata into each put. The applier and `TextBlock::load` should take it from the document.
2. `PassageRecord::metadata` and `PassageVerdict::metadata` should be a shared string.
3. `TextBlock` and the rows of `texts` hold whole passages. They should hold the stored form, and refer to the run.
4. A change by filter stores its text block as single puts, and should store documents.

An update of a document's metadata still gives each passage a new version, and so writes each record, text and vector again. Changing only the run would need versions that survive an update. Entity tags, cursors, the attribute
tables and the comparison of replicas all assume that they do not.
