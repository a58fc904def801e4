# Bug 999: a partial repair fills the disk

## Found by

The [rehearsal on one group](full-size-rehearsal.md#one-group-before-the-run-of-040), with 65 million passages a node.

## How it showed

30% of the vectors of all 13 shards were rewritten. Within 40 to 80 s, each of the three nodes had used its 6.8 GB of free disk, and reopened its database. The whole group was then out of service.
No data was lost.

## Cause

A replaced record is appended, and its old place is zeroed. Zeros were freed only in ranges of 8 MiB, and otherwise at the next start. At 30%, one record in 300 has no replaced vector, and
ends such a range after about 600 KB. So the vector files, 8 GB in all, nearly doubled. A repair writes the same way as the injection did. Earlier storms replaced every record, and freed everything.

## Fix

| Option | Verdict |
|---|---|
| Free every range at once | A call waits for the device on some file systems ([vector-files.md](vector-files.md#freeing-replaced-records)), and a block with one intact record stays. |
| Overwrite a record where it is | A drifted vector has another size. |
| **A write that replaces 8 of a group's 64 records moves the whole group** | Chosen. The zeros are contiguous, and are freed in a few large calls. |
| **Smaller ranges are freed once they add up to 32 MiB** | Chosen too, for the fractions at which only some groups move. |

The allocated size after a rewrite of 200,000 vectors, relative to the size before:

| Rewritten | 0.3% | 0.8% | 2% | 10% | 20% | 30% | All |
|---|---|---|---|---|---|---|---|
| Before | 1.05 | 1.12 | 1.27 | 1.82 | 1.97 | 1.34 | 1.04 |
| After | 1.05 | 1.15 | 1.03 | 1.03 | 1.03 | 1.03 | 1.04 |

That file is small, so its ranges were freed from 400 KB on. A shard of 5 million passages also doubled at 30%.

## Cost

A repair of about 1% of the vectors writes up to eight times as many records, at most the file once. The format is unchanged.

## Tests

`PartialRewriteTest` in `tests/unit/storage/vector_file_test.cpp`
