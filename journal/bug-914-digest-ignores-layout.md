# Bug 914: a document's digest ignored `page` and `clause`

## Found by

An independent tester (a model).

## How it showed

Two versions with the same texts, and other pages or clause numbers, had one digest. A paged read could mix them unnoticed.

## Cause

The digest came from the sums in the document's row, which cover the texts without their layout.

## Fix

From cluster version 2 on, the digest also covers the hash of each stored text. The row lacks that sum, so a read computes it from the records, and the node
caches up to 4,096 sums by the row's version and hashes.

Without the cache, each page of a document with 131,072 passages took 290 ms instead of 5. The row's version instead of the sum would reveal versions to callers
with a wall, and change with an identical write. A third sum in the row would need a new effect of log entries, and still this computation for existing rows.

## Cost

The first read after a write reads all records of the document on that node: 18 ms instead of 1.6 for 5,000 passages, and 299 instead of 1.4 for 131,072, in one
run. Later reads take as long as before. Every digest changes once, when the upgrade is finalized.

## Tests

`tests/api/test_document_digest.py`.
