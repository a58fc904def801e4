# Bug 512: one file stopped every sync

## Found by

An independent tester (a model).

## How it showed

One unsupported file stopped all deletes. A copy over a walled file, or metadata at the limit, stopped every sync.

## Cause

A refused file had no digest, a document whose file had stayed counted as an origin, and the mark did not fit.

## Fix

Every readable file is hashed, and only a vacated document is an origin. The mark replaces `document_source` if it has no room.
[sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

The delete of such a document takes a second round.

## Tests

In `tests/cli`: `test_unsupported_file_and_copy_over_a_walled_one_stop_nothing` and `test_sync_deletes_a_document_at_the_metadata_limit`.
