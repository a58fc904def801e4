# Bug 803: searches were slow during and after a load

## Found by

An independent tester (a model)

## How it showed

For 20 s after a load into 400 shards, 6,000 searches/s had a p99 of 271 to 585 ms, and up to 28% were missed.

## Cause

Background work had only low priorities, which do not act between processes of different sessions. The searches also read their texts from RocksDB until the tail packs were written, 10 to 20 s later.

## Fix

A node paces its background work and bulk writes by the delay of its searches, and packs texts as soon as a load pauses. [pacing.md](pacing.md) has the options and all figures.
The bug stays open: the first 5 to 10 s after a load, and the load itself, still exceed 50 ms.

## Cost

A load beside 6,000 searches/s takes 65 s instead of 43, and a write to a shard can wait for up to 5 s behind it.

## Tests

`tests/unit/common/pacer_test.cpp` and `tests/unit/node/bulk_admission_test.cpp`
