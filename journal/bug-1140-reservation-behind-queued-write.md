# Bug 1140: requests with several documents waited for each other through the queue

## Found by

The seeded simulation of the reservation queue, in its first run. No release has the bug.

## How it showed

Nine clients amended one to three of three documents, five of them with 1,024 passages each. In 25 s, they completed 101 requests, of which 4 got a 503, and the slowest took 30 s.

## Cause

A request held `lease` and asked for `nda`, which was free. A queued batch of both documents preceded it there, and waited for `lease`. Both waited until that reservation expired, after up to 5 s.
The request then held `nda` without `lease`, against the order of IDs, which led to further cycles.

## Fix

A request that holds a reservation yields only to the writes that reserve nothing and that no reservation blocks. Those are admitted at their next attempt.

| Rule for a holder | Seeds of 2,000 with 10 s without progress | Longest time without progress | Longest put |
|---|---|---|---|
| It yields to every earlier write. | 359 | 70 s | 5.5 s |
| It yields to none. | 0 | 6.4 s | 2.5 s |
| **The fix** | 0 | 6.7 s | 2.4 s |

The second rule was rejected because it lets any number of reservations overtake a put.

The nine clients now completed 353 requests without a 503, and the slowest took 2.7 s. With 3 and 8 shards, it was 319 and 342 requests, and 2.4 and 2.3 s. These are single runs on a busy machine.

## Cost

A reserving write visits the node's reservations once more, which was not timed. Holders can overtake a queued amendment or a batch of several documents repeatedly: in the simulation, the longest wait of a small
amendment was 5.3 s, and 26 s before. A request whose reservation expires while it waits for a later document can still form a cycle, until the next one expires. The simulation has one shard.

## Tests

`holder_overtakes_a_write_that_waits_for_it_but_no_put`, `ReservationSimulationTest.writes_of_several_documents_take_turns` and `tests/api/test_overlapping_amendments.py`. All three failed without the fix.
