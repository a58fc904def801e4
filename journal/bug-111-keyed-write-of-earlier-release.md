# Bug 111: a keyed write of 0.2.0 is applied again after the upgrade

## Found by

An independent tester (a model).

## How it showed

A put with an `Idempotency-Key` was made under 0.2.0, and retried after the migration. It replaced a later text, and revived a deleted passage.

## Cause

Release 0.3.0 derives its request IDs differently, so the retry does not find the old record, which the shard still has.

## Fix

On a migrated cluster, the gateway computes the request ID of 0.2.0 for each keyed write, and asks the shards that would have its record. If one has, the retry gets a 409 and changes nothing.
A shard applied its batches in order, so the first batch's record is enough, and the batching of 0.2.0 is not needed. Document requests and changes by filter have their records on shard 0.

| Option | Verdict |
|---|---|
| The batch carries the old ID, and its shard looks that up too. | Not built. It misses the passages that the migration has moved, and needs cluster version 2, which a migrated cluster does not have yet. |
| The retry returns the recorded result. | Not built. It needs three more record formats, and an interrupted request could still not be completed. |
| **The gateway reads the old record, and refuses the retry.** | Chosen. `DocumentStateRequest` returns any request's record, also from a node of 0.3.0. |

Until the finalization, a keyed write fails if such a shard does not answer within 3 s. Afterwards it goes on, since a write must need only its own shards.

Against the binary of 0.2.0, the retries of 15 requests got the 409, also after a split: puts, deletes, bulk and document requests and changes by filter, with conditions, invalid lines and `Date-Order`.

## Cost

A new cluster pays nothing. A migrated one pays on each keyed write, since nothing tells a gateway that the old records have expired. The medians of alternating requests, on a busy machine:

| Keyed request | New cluster | Migrated cluster |
|---|---|---|
| A put | 2.2 ms | 2.5 ms |
| A bulk request of 4,000 lines | 86 ms | 98 ms |

## Tests

`test_retry_of_a_keyed_write_of_the_release_revives_no_passage` in `tests/compatibility/test_migration.py`.

`test_retry_of_a_keyed_write_revives_no_passage_after_an_outage` pauses the nodes during the read of the record, and is expected to fail.

## A later find

An independent tester (a model) retried 188 kinds of request of the real 0.2.0, and three applied again. That release stored no record for a group of document lines without a valid one, and tested the types of a reply's members.
The gateway now follows both rules, and none of the 188 applies again. `LegacyRequestIdsTest` pins the two IDs. They are this build's output, and differed before the fix.
