# Bug 102: checks that can change preceded the record of a request

## Found by

An independent tester (a model).

## How it showed

After a new wall or declaration, the retry or cancellation of an applied put, bulk line or update got 400, 403 or 412, which mean "not applied". A cancellation
behind a wall did not bar its original.

## Cause

The gateway tested new metadata against the walls, and bound a filter, before it looked for the record. The request ID of a conditional put included the
condition after the caller's walls had removed its version tags.

## Fix

A put that a wall refuses asks its shard (bug 101), and a cancellation tests no wall. The request ID uses the condition as it was sent.

A keyed change by filter that fails any check with a 400 or 403 commits a cancellation on its anchor, with the status from cluster version 2 on. Before that, its retry may get a 409.
If the change
had started there, the request continues as a retry. That also replaces the second survey that looked for a concurrent attempt. If the filter does not bind, the
anchor is derived from the body, and the retry cancels the change on the shards that have not started it, since it has no definition to send them.

Only reading the record would have been cheaper, but a refused change could then still be applied by a duplicate, over later writes.

The cancellation of an applied put also returned the `ETag` of an empty text to a caller with a wall. The tag is now computed before the content is removed.

## Cost

A refused change by filter with a key takes a log entry on one shard, and gets a 503 while that shard is down.

## Tests

`tests/api/test_keyed_outcomes.py`: `test_success_outlasts_a_new_restriction`, `test_cancellation_behind_a_wall_bars_the_original`,
`test_first_wall_keeps_the_identity_of_a_conditional_put` and `test_retry_of_a_change_needs_no_bound_filter`.
