# Bug 511: a sync undid an amendment

## Found by

An independent tester (a model).

## How it showed

A rename undid a redaction, reordered flags undid an update, and a link overwrote its target's document.

## Cause

A move stored the file's text, the digest depended on the order of the fields, and a link had its target's source.

## Fix

A write of unchanged bytes keeps a text whose hash differs from the recorded one. The hashes of the single fields decide whether the declarations have
changed. A link has the source of its own path. [sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

A move reads the stored text if that was amended.

## Tests

In `tests/cli`: `test_rename_and_order_of_flags_undo_no_amendment` and `test_link_with_the_name_of_its_target_is_another_document`.
