# Bug 506: a file that changed during a sync left its wall or stayed truncated

## Found by

An independent tester (a model).

## How it showed

A renamed walled file that was saved during the sync loaded open. A file that was being copied stayed truncated for good.

## Cause

The digest and the text came from separate reads, and the second pass did not check the digest of the first.

## Fix

The reader converts the very bytes that it has hashed, and only if they have the planned digest. Otherwise nothing is deleted, and the load plans
again. [sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

All files are hashed before the first write.

## Tests

In `tests/cli`: `test_renamed_file_that_is_edited_before_any_request_keeps_its_wall` and
`test_file_that_changes_after_it_was_hashed_gets_the_digest_of_its_stored_text`.
