# Bug 915: a cancellation or a retry returned a wrong ETag to a key behind a wall

## Found by

An independent tester (a model).

## How it showed

The cancellation of an applied put returned the tag of an empty passage. A retry with its metadata in another order returned a tag that the stored passage did
not have.

## Cause

The tag was a hash of the present attempt's bytes, while the request ID covers only the meaning of the JSON.

## Fix

The fix of bug 102 corrected the cancellation. After a keyed put with metadata, the gateway now reads the passage, and returns the stored tag if the version is
that of the put. A passage that has been replaced since matches neither tag. If that read fails, the reply has the tag of the present attempt, which at worst
gives a later 412.

A tag that ignores the order would change what stored conditions match. A request ID that includes the order would apply such a retry twice. A flag for a
repetition in the shard's reply would save the read, but needs a new cluster version.

## Cost

One read for each keyed put with metadata by a caller with a wall. Bulk writes and other callers do no further work.

## Tests

`test_retry_with_reordered_metadata_gets_the_stored_tag` in `tests/api/test_keyed_outcomes.py`.
