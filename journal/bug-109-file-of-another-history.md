# Bug 109: a text pack or word file of another history was served

## Found by

An independent tester (a model).

## How it showed

A cluster returned to a copy of its disks and took other writes. One node then got a file back from before that rollback. Gets and lists returned the abandoned texts, and a phrase
count was 819 instead of 9,000, all with status 200. Neither the scrub nor the Merkle comparison noticed.

## Cause

Nothing tied a file to the log. A pack's checksums are seeded only with the version, and the reads that answer clients never looked at the record. A word file had only eight sampled hashes.

## Fix

The database records which files belong to it, in rows that are local to the replica.

- **Packs.** The row has a hash of the pack's directory and modification time. A start compares each other pack with the records, by text, ID and metadata, and so does the scrub.
  A read checks the modification time after it has the bytes, and compares the text with its record if the pack is not verified. A text that differs is damaged, and the usual repair replaces it.
- **Word files.** The header has a digest of all indexed texts, which seeds each block's checksum. A start keeps only the files whose digests the row lists.

| Option | Result |
|---|---|
| Compare each text with its record on every read | A lookup in RocksDB can block, which a search thread must not. Not built. |
| Compare all packs at each start | It reads all texts at each restart. Only unknown files are compared. |
| Identify a pack by its directory alone | Two texts of one compressed size give the same directory. |
| Seed the checksums with a random number for each pack | Free for reads, but 0.3.0 cannot read it, and all existing packs would stay unprotected. Not built. |
| Check the time only at a start | A file that is overwritten while it is open was served until the scrub reached it. |
| Accept a word file up to its last live sample | The first fix. It missed histories that differ only between the samples. |

A file that is overwritten with another history's pack of the same directory, and then gets its former modification time back, still passes.

## Cost

A read makes one `fstat` for each pack that it touches, which took 234 ns. That is below the noise of these runs, which alternated on three busy Xeon cores with 500,000 passages of up to 700 bytes:

| The node's processor time, µs | Before | After |
|---|---|---|
| A search with k = 10 | 316, 294, 263 | 276, 286, 338 |
| A search with k = 100 | 1,182, 1,315, 1,177 | 1,263, 1,132, 1,298 |
| A get | 149, 199, 177 | 154, 219, 201 |

The first start after the upgrade or a snapshot compares all packs, and pauses for searches. That shard then opened in 0.73 s, and otherwise in 0.11 to 0.16 s. The word files have a new format, so a node builds them again once.

## Tests

`tests/unit/storage/pack_verification_test.cpp`, `WordStoreTest.uses_no_file_whose_history_differs_in_one_text`, `tests/storage/test_foreign_packs.py`.
