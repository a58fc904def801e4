# Bug 513: returned hits did not load as they were

## Found by

An independent tester (a model).

## How it showed

Grouped or highlighted hits that were written back lost `page` and gained `score` as metadata. `--ignore-field` dropped `passages` and
`metadata_hash`, and added `version`.

## Cause

The test for a reply knew neither `group_index` nor `highlights`, and the flag rebuilt each line from its passage.

## Fix

The test knows both. The flag removes only its members from the line.

## Cost

None measured.

## Tests

`test_returned_passage_loads_as_it_is` and `test_ignored_field_changes_no_other_member` in `tests/cli/test_load_lines.py`.
