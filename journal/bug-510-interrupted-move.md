# Bug 510: an interrupted move lost a wall

## Found by

An independent tester (a model).

## How it showed

A wall that was set during a move was lost, and a killed move exposed the new ID or stopped every later sync.

## Cause

The move read other metadata than its delete tested, and a new command could not tell a moved document from a copy.

## Fix

Both use one listing. The new document links to its origin and that origin's state, so the next sync deletes the origin or repeats the move.
[sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

A link takes 34 bytes of metadata.

## Tests

In `tests/cli`: `test_next_sync_completes_the_move_of_a_killed_one`, `test_interrupted_sync_loses_no_wall_that_the_old_id_gets_meanwhile` and the
seeded model.
