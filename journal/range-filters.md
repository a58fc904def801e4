# Range filters and metadata with many values

## Problem

Range filters had never been timed. `bench/clients/measure_client.py` gave each passage a random amount and one of 10,000
dates. A segment kept one heap-allocated entry for each distinct value, and a range tested all of them.

## Options

| Option | Result |
|---|---|
| Sort only the range's points | Not built. It leaves the memory as it is. |
| One point and one row for each passage and numeric field | Not built. It costs 10 bytes a passage even for a field with two values. |
| Convert a full segment to sorted arrays, with the points ordered separately | Chosen. |

One run of each at a million passages, on four virtual cores that the client shared. These are local runs, not alternated.

| | Before | After |
|---|---|---|
| No filter | 2.2 ms | 2.4 ms |
| 0.1% of the dates; of the amounts | 2.7 ms; 8.8 ms | 1.6 ms; 1.8 ms |
| 50% of the dates; of the amounts | 19.0 ms; 28.8 ms | 5.5 ms; 6.3 ms |
| Anonymous memory of the node | 703 MiB | 477 MiB |

A wide range still sets one bit for each matching row. The last, open segment of each shard keeps the old form.

## The Python client's bulk writes

The client spends 11 to 12 µs of the 37 µs that a passage takes. Encoding the next batch while one is in flight would hide
that, but it would read ahead in the caller's iterator. After a `BulkError`, a caller who resumes with the same iterator
would then lose a batch without noticing, so it was not built.
