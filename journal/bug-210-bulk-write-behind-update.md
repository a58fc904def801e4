# Bug 210: large writes starved behind an update, and beside small writes

## Found by

An independent tester (a model).

## How it showed

During an update of 360,000 passages, a bulk request that corrected 1,000 of its contracts got a 503 for every line. And beside four clients that gave a document other metadata,
each amendment of 2 MB got a 503 after 10 s.

## Cause

For each rejection of the batch, one step took 512 KiB of its documents, and dropped the others until the next retry.

An amendment applies only to the metadata from which it was decided. A small write changed that during every round of the large one.

## Fix

The blocked documents stay in a queue, from which every step takes as many as fit. The request then took 6.5 s on an overloaded machine, which is the time to update its quarter of the
passages.

A document write that has made no progress for 250 ms asks the primary to reserve its documents. The primary then refuses other writes of them before the log, and their gateways repeat those.
A skipped document stays reserved for twice the time of the last round, and at most 5 s. The amendment now takes 0.7 to 0.9 s, and 0.3 to 0.4 s without the small writers.

A reservation only delays writes before the log, as the simulation of document writes already does at random.

Leaving the overwritten fields out of the digest was not built. It needs a new log format, and would not help if the others change another field or the number of passages.

## Cost

The other writes of that document wait for up to two rounds. Sixteen clients that all change one document made 444 to 461 writes in 6 s, and 393 to 419 before, in three alternating runs on a busy machine.
The reservation needs cluster version 2.

## Tests

`full_step_reports_how_many_blocked_documents_it_has`, `DocumentReservationsTest` and `tests/api/test_contended_documents.py`.
