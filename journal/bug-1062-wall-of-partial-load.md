# Bug 1062: the wall of a partial load was lost in a rename before the next sync

## Found by

An independent tester (a model).

## How it showed

A load of a new file as an argument, or of a subdirectory, set a wall. The file was renamed or copied, and the sync of its source stored it outside that wall.

## Cause

The argument's values were recorded as declared, so the wall was no later one, and no lookup found it. The load of a subdirectory took the document out of the source that syncs it.

## Fix

A new document without a source records that it declares nothing, as the manual says. A load without `--sync` leaves a document in its source if it changes a wall field.

The first rule alone made a second argument with the same bytes and other values fail. So two arguments keep the values that were typed for each.

A new file in a subdirectory that is loaded as its own source still has a declared wall, which a copy does not get. Listing every subdirectory's source in each sync would cost a query of all shards for each 1,000 directories.

## Cost

A sync refuses a copy of a walled argument if it declares another value than null for that field.

## Tests

`test_wall_of_a_partial_load_follows_its_file` and `test_equal_files_as_arguments_keep_their_own_values`.
