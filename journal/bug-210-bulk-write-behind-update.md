# Bug 210: large writes starved behind an update, and beside small writes

## Found by

An independent tester (a model).

## How it showed

During an update of 360,000 passages, a bulk request that corrected 1,000 of its contracts got a 503 for every line. And beside four clients that gave a document other metadata,
each amendment of 2 MB got a 503 after 10 s.

The first reservations then starved other writes: beside eight clients that amended one document of 2 MB, its puts took up to 9.6 s, and some puts and updates got a 503.

## Cause

For each rejection of the batch, one step took 512 KiB of its documents, and dropped the others until the next retry.

An amendment applies only to the metadata from which it was decided. A small write changed that during every round of the large one.

A write that a reservation refused had no position in any queue, so one reservation followed another while it waited for its retry. And a request whose next round refused its line sent nothing more,
which left the document reserved for up to 5 s.

## Fix

The blocked documents stay in a queue, from which every step takes as many as fit. The request then took 6.5 s on an overloaded machine, which is the time to update its quarter of the
passages.

A document write that has made no progress for 250 ms asks the primary to reserve its documents. The primary then refuses other writes of them before the log, and their gateways repeat those.
A skipped document stays reserved for twice the time of the last round, and at most 5 s. The amendment now takes 0.7 to 0.9 s, and 0.3 to 0.4 s without the small writers.

The primary queues the writes that it refuses. Between two reservations of a document it admits all waiting writes that reserve nothing, and it grants reservations in the order of their requests. A write keeps
its position for 2 s after an attempt, also if a running update rejects it. A request that has reserved documents also sends the mutations that change nothing, which ends the reservation.

These are single runs of 25 s on a busy machine, with one shard on three nodes:

| Clients that amend the document | Build | Puts, median and maximum | Amendments with a 503 |
|---|---|---|---|
| 8, with 2 MB | No queue | 1.2 s, 7.9 s | 0 of 66 |
| | Final | 0.4 s, 2.5 s | 0 of 51 |
| 10, with 3 MB, of which most are refused | No queue | 0.6 s, 4.5 s | 0 of 238 |
| | The queue, without the last two rules | 0.8 s, 2.8 s | 5 of 277 |
| | Final | 0.5 s, 2.0 s | 0 of 162 |
| 20, with 2 MB | 0.3.0 | 0.3 s, 0.8 s | 41 of 64 |
| | Final | 0.4 s, 2.2 s | 16 of 71 |

Leaving the overwritten fields out of the digest was not built. It needs a new log format, and would not help if the others change another field or the number of passages.

## Cost

A put, delete or update of that document waits for one reservation, which is usually two rounds. An amendment waits for all earlier ones, so it still times out if their rounds take 10 s together.
The queue lets about a quarter fewer contended amendments through. Sixteen clients that all change one document made 444 to 461 writes in 6 s, and 393 to 419 before, in three alternating runs on a busy machine.
The reservation needs cluster version 2.

## Tests

`full_step_reports_how_many_blocked_documents_it_has`, `DocumentReservationsTest`, `DocumentRoundsTest` and `tests/api/test_contended_documents.py`.
A cluster test of puts beside four amendments of 300 kB passed without the queue too, and was not kept.

An independent tester (a model) then found that requests with two large documents in opposite orders waited for each other: 7 of 16 got a 503. A round that reserves now sends its documents in the order of their IDs.
The tester's script then had 42 successes and no 503, in one run. `tests/api/test_reservation_order.py` fails without that order.

`test_each_of_many_amendments_of_one_document_applies` shows what remains, with slow commits instead of a large document: 47 of 60 amendments timed out in the queue.

### Mutations

`DocumentReservationsTest` noticed 13 of 16 mutations of `document_reservations.cpp`, and `DocumentRoundsTest` the removal of its rule. The three others were:

| Mutation | Outcome |
|---|---|
| The batches of one request share a position. | `batches_of_one_request_have_separate_positions` now notices it. |
| A position outlasts its write's timeout. | `write_loses_its_position_at_its_timeout` now notices it. |
| A write that reserves nothing releases the reservations of others too. | It changes nothing, since such a write is admitted only once those have expired. |

`ReservationSimulationTest` runs the real queue between models of the log and of the gateways, also with rejected writes, abandoned requests and a failover. It checks that no write passes another's reservation,
that a holder's document does not change, the order of grants, that no requests wait for each other, and that each makes progress within 10 s. It noticed 9 of the 16 mutations, among them no queue,
a reversed queue, an ignored owner and positions that never expire. It finds the cycle if its gateways do not sort, and it found [bug 1140](bug-1140-reservation-behind-queued-write.md).
