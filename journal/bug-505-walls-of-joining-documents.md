# Bug 505: a rename exposed a contract whose wall the sync did not know

## Found by

An independent tester (a model).

## How it showed

A rename exposed a contract that was walled under 0.2.0, or after the manual's own procedure, or when another file took its name.

## Cause

The sync refused a walled document that had no record of its source's declarations, so it never joined that source. An edited file was always taken
for its document's next version.

## Fix

Such a document joins with the declared values as its record, so a stored value that hides more becomes a later wall. A move keeps a wall on the ID
once that names the new ID too, and needs no delete. A load stops if the old text of an edited walled file is mostly in another changed file.
[sync-planner.md](sync-planner.md) has the design and the timings.

## Cost

When a walled file and others have changed, they are converted twice. A file that is renamed before its first sync after an upgrade from 0.2.0 is
still a new document.

## Tests

In `tests/cli`: `test_document_joins_its_source_with_its_wall`, `test_moved_file_keeps_its_later_wall_once_the_wall_on_its_id_names_the_new_one` and
`test_renamed_and_edited_file_is_found_although_another_has_its_name`.
