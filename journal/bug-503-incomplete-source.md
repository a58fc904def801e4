# Bug 503: an incomplete source deleted contracts

## Found by

An independent tester (a model).

## How it showed

A truncated manifest or an empty mount point deleted contracts, with exit code 0.

## Cause

Any document without a loaded file counted as removed.

## Fix

A file without a row keeps its document. Deleting all documents of an existing directory, or more than 20 that are over a tenth of the source, needs
`--confirm`. Only those deletes are withheld. A directory from which some file has moved is exempt, as is that of yesterday's export.
[sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

Removing the last file of a directory needs `--confirm`, or the removal of the directory. A manifest that ends within its last cell still looks like
one without a final line break.

## Tests

In `tests/cli`: `test_large_delete_needs_a_confirmation` and `test_file_without_a_row_keeps_its_document`.
