# Bug 501: renumbered files got another contract's metadata

## Found by

An independent tester (a model).

## How it showed

Renumbered or swapped files got another client's metadata for good, kept the updates of the contract that had their ID, or left their wall.

## Cause

The sync read an origin's metadata after other writes had replaced it, and sent all moves to existing IDs as one batch.

## Fix

A move writes the metadata of the one listing, and only to a free ID. Swaps and chains pass through temporary IDs. [sync-planner.md](sync-planner.md)
has the design and the timings.

## Cost

A renumbered document is written twice, and its sync lists the source up to three times.

## Tests

In `tests/cli`: `test_renumbered_files_keep_their_clients_and_updates`, `test_next_sync_finishes_a_swap_that_was_killed_before_any_write` and the
seeded model.
