# Bug 1003: a load into many shards of small nodes evicted healthy replicas

## Found by

An independent tester (a model). 0.3.0 has it too.

## How it showed

`driftless load` of 600,000 passages into 48 shards on three nodes of one core each, with no search and no fault. Of 157 single puts, 11 got a 503 after 10 s and 55 a 429, and 135 epochs had a
stalled member. With 6 shards, or with two cores a node, all succeeded. The [load at full size](where-the-time-goes.md) also had 356 such epochs in its first two minutes.

## Cause

- A primary admitted 64 MiB of writes, whatever they cost and however slow its secondaries were. That was 20 s of work here, and it left no room for small writes.
- Its own backpressure took a thread that started no task for 250 ms for blocked, and then admitted everything. The profile shows the training of text dictionaries on the apply thread, which every shard reaches at the same time.
- A replica that waited 5 s for an apply thread counted as stalled. Its eviction moved the primary role, which failed the pending writes, and their repetition added load.

## Fix

**Only a replica that stands still is stalled.** A member reports that its entries have moved forward in its node's apply queue, which counts as progress.
[An earlier design](write-backpressure.md) rejected that, because it also excuses a slow node. The [comparison with its peers](bug-213-slow-replica.md) now finds that one.

**Large writes wait for their tickets,** in a `WriteWindow` that follows the node's throughput of the last second. The pacing of bulk writes counts the waiting ones too.

| Option, none of them built | Why not |
|---|---|
| Only the window | All shards become slower at once, so the writes that it has just admitted can still take over 5 s. Single puts took up to 7.5 s then. |
| Refusing a large write on arrival | Gateways would send each payload again every 100 ms. |
| Queueing it after its ticket | Small writes to its shard would wait behind the whole queue. |

## Measurements

The tester's script, on a machine with a load average of 60 to 100. The runs alternated.

| Build | Load, s | Epochs with a stalled member | Puts that succeeded, got a 503, got a 429 | Slowest put, s |
|---|---|---|---|---|
| Before | Stopped after 25; 55.5 | 103; 207 | 54, 7, 17; 135, 17, 92 | 10 |
| After | 31.6; 40.2 | 0; 0 | 147, 0, 0; 144, 0, 0 | 6.0; 7.5 |

Beside 4,000 searches/s, the load had not ended after 100 s and 314 such epochs, and 79 of 272 puts failed. It now took 89 s without any, and one of 319 puts got a 503.

Three nodes on ten shared cores loaded 75,000 to 83,000 passages a second into 4 shards before, and 79,000 to 85,000 after. With 200 shards they loaded 57,000 to 61,000, and 56,000 to 58,000. Those are three alternating runs each.

The load at full size was not repeated.

The [spare apply thread](bug-209-large-deletes-share-an-entry.md) does not help here, because every shard has a large entry before the put. Beside 4,000 searches/s, the slowest put of three runs took 8.5 to 9.1 s without it,
and 6.0 to 10 s with it, where one got a 503. Those runs loaded 122,000 to 173,000 passages in 45 s without it, and 81,000 to 132,000 with it. The machine's load average varied from 70 to 225, so that difference may be noise.

## Cost

Both parts need cluster version 2. A load starts with 2 MiB a primary, and doubles that with each round trip. A shard that loses its majority can delay the large writes of other shards by 2 s, once.

## Tests

`tests/unit/node/write_window_test.cpp`, and `of_a_load_evicts_only_a_member_whose_apply_queue_stands_still` in the simulator.

`python3 -m bench.events.interference --operation load --shards 48 --count 600000 --rate 4000 --query-kind long-clause` measures what remains. In one run on five cores of a busy machine,
the load took 72 s, and the slowest of 28 puts 8.1 s. None got a 503.
