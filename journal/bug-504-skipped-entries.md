# Bug 504: a skipped entry kept the documents of other paths

## Found by

An independent tester (a model).

## How it showed

A skipped scan or a link to a directory kept the documents of other paths, and exempted them from the check of later walls.

## Cause

A skipped entry kept every ID that was a suffix of its path.

## Fix

A skipped file is matched like a loaded one, by its source, and only with a document that no loaded file owns. A link keeps only the IDs below its own
path. [sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

None measured.

## Tests

In `tests/cli`: `test_skipped_entry_keeps_no_document_of_another_path`.
