# Bug 509: an advised filter deleted another e-mail

## Found by

An independent tester (a model).

## How it showed

The `document_source` filter that a refusal advised also deleted another client's e-mail.

## Cause

Documents with declared IDs shared the source of a path that an export had reused.

## Fix

The source of a declared ID includes a hash of that ID. Restamping only the unchanged files would miss two rows with one path.
[sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

Documents of 0.3.0 get the new value when a sync next writes them, as it does for the new reader.

## Tests

In `tests/cli`: `test_declared_ids_do_not_share_the_source_of_a_path`.
