# Bug 101: a keyed retry applied a line that had been refused

## Found by

An independent tester (a model).

## How it showed

The schema or a wall refused line 1 of a request, and line 2 replaced or deleted the same ID. A retry with the same `Idempotency-Key` applied line 1 once it
fitted, and so undid line 2. No fault was needed.

## Cause

A shard recorded no refusal by the schema, and the gateway refused hidden metadata without asking the shard.

## Fix

Every final outcome is recorded.

- Puts and bulk lines: `WriteBatch.records_refusals` makes the shard record a refusal by the schema. It has to be in the entry, because the same entry applies
  the later lines. A keyed put that a wall refuses goes to its shard without its content, with `Mutation.is_metadata_hidden`. Both need cluster version 2.
- Document lines: after the shard has refused a line, the gateway sends the existing kind of mutation that only records a refusal. The document's later lines
  wait for it or share it. That needs no new format, so it was preferred to a record by the applier.
- Changes by filter: see bug 102.

A record holds no message, because that could quote erased data. The gateway keeps the messages across the rounds of wall verdicts, which repeat a batch.

## Cost

A keyed put that a wall refuses, and a keyed document line that the schema refuses, take one more log entry. The put gets a 503 instead of the 403 while its shard
is down. The retry of a refusal does not name the value that did not fit. Accepted writes do no further work.

## Tests

`tests/api/test_keyed_outcomes.py`: `test_refusal_outlasts_its_cause` and `test_retry_applies_no_refused_line_after_a_later_one`.
