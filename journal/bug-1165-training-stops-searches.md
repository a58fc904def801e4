# Bug 1165: the training of a text dictionary stopped all searches during an update

## Found by

A model that wrote a benchmark for [bug 1005](bug-1005-update-delays-searches.md).

## How it showed

`python3 -m bench.events.interference --operation update --count 1000000` updates half of the passages of four shards on three one-core nodes, at 100 searches/s. From its 13th second on, no search was answered
for 5 to 22 s, replicas were evicted, and puts got a 503.

## Cause

Each shard then reached its 32nd pack, for which all of its replicas train a rival dictionary. That took seconds of a core that five other threads shared. The apply waited for the pack, and searches for the apply.

## Fix

A rival's training ends as soon as an apply waits for a pack on a node that serves searches. The shard keeps its dictionary, and tries again 32 or 64 packs later.

| Build, each on its own cores of a busy machine | Searches without a full answer | Slowest put, s |
|---|---|---|
| 0.3.0 | 46% | 503 after 10 |
| `8841b4e5` | 10% | 9.9 |
| `5a6f813c` | 29%, 22%, 19% | 503 after 10, in each |
| Not starting a training while an apply waits | 16%, 12% | 503 after 10, in each |
| **Also ending a running one** | 0, 0 | 4.2, 4.3 |

## Cost

A shard whose writes outrun its packs beside searches keeps a worse dictionary for longer. The effect on its size was not measured.

## Tests

`DictionaryTrainingTest` stops a training in each of its phases. It uses the new parameter, so it could not run before the fix. Only the benchmark shows the effect on searches.
