# Bug 508: a shifted manifest row loaded outside its wall

## Found by

An independent tester (a model).

## How it showed

An unquoted comma in a row with an empty last cell, or a second header in another order, loaded a file outside its wall.

## Cause

Empty cells beyond the header were ignored, and only an equal header was recognized.

## Fix

All rows need the same number of cells, and no more than the header. A row that has the path column's name, and no document file as its path, is
refused as a header. [sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

A manifest whose rows end with a delimiter that its header lacks is refused.

## Tests

In `tests/cli`: three cases of `test_invalid_manifest_loads_nothing`.
