# Bug 963: releases 0.3.0 and 0.4.0 computed different request IDs

## Found by

An independent tester (a model).

## How it showed

During the upgrade, a keyed write was retried on a gateway of the other release. It applied again, and revived a deleted passage.

## Cause

A request ID hashes the request's condition, and what `Date-Order` does to its metadata. Two fixes of 0.4.0 changed those inputs without the gate: the condition kept the version tags
of a caller behind a wall, and the members `group_index` and `highlights` of a hit, and a line's amendment, were no longer read as metadata.

## Fix

The hash reads a line as 0.3.0 does, under every cluster version. A condition is hashed as in 0.3.0 until the finalization. If its two forms differ, the gateway first asks the shard for
a record under the other ID, and uses that ID if there is one, so a retry may also cross the finalization.

Keeping the condition of 0.3.0 for good would need no read, but a new wall between two attempts would again change the ID.

## Cost

One more read for a keyed write whose caller is behind a wall and sends a version tag. It was not timed.

## Tests

`tests/rolling_upgrade/test_keyed_retries.py`. With `DRIFTLESS_PREVIOUS_BINARY` it runs against 0.3.0, where it failed without the fix.
