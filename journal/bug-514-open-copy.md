# Bug 514: a copy of a walled contract loaded open

## Found by

An independent tester (a model).

## How it showed

A walled contract that was loaded as an argument or from another source was stored as an open copy.

## Cause

A load compared bytes only within its source, and only with documents whose files were gone.

## Fix

In a cluster with walls, a load looks up the documents with a later wall that have the bytes of a new or changed file. Their wall values join the
line's base, so a sync keeps them and another load is refused. [sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

Two queries of all shards for each 1,000 changed files, so such a load needs all shards. A document of 0.3.0 is found only by its whole digest until a
sync has rewritten it, and a document that is hidden from the loading key is not found.

## Tests

In `tests/cli`: `test_copy_from_another_source_is_not_stored_outside_a_later_wall` and `test_copy_of_a_remaining_file_gets_only_its_later_wall`.

## What stays open

Two testers saw a copy of a walled `X.pdf` stored open after `X.pdf.txt` had amended its document. The document records only the bytes that were read. Recording the skipped file's bytes too was not attempted.
