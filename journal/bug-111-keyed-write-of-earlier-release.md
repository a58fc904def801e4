# Bug 111: a keyed write of 0.2.0 is applied again after the upgrade

## Found by

An independent tester (a model).

## How it showed

A put with an `Idempotency-Key` was made under 0.2.0, and retried after the migration. It replaced a later text, and revived a deleted passage.

## Cause

Release 0.3.0 derives its request IDs differently, so the retry does not find the old record, which the shard still has.

## Fix

Not fixed. No code was tried. Reading the source of 0.2.0 gave two designs:

| Design | Covers | Costs |
|---|---|---|
| The batch carries the old request ID, and its shard looks that up too. | Puts, deletes and bulk lines that the migration has not moved | A new field, and a second hash of each keyed line |
| The gateway reads the old record from the shard of the whole ID. `DocumentStateRequest` can do that, since `RequestOutcome.versions` parses as `LineOutcomes.versions`. | Moved passages too | The same hash, and a read of another shard before each keyed write of any migrated cluster. Nothing tells a gateway when the old records have expired. |

Both need the line parser and the batching of 0.2.0, because its IDs hash the parsed lines and its records are by position in a batch. Neither covers document
requests and changes by filter, whose records have other formats.

## Cost

None.

## Tests

`test_retry_of_a_keyed_write_of_the_release_revives_no_passage` in `tests/compatibility/test_migration.py` is expected to fail.
