# Bug 935: a manifest with IDs emptied a directory without a confirmation

## Found by

An independent tester (a model).

## How it showed

A manifest with an `id` column lost all rows of a mount point that still existed. The sync deleted their documents without `--confirm`.

## Cause

The guard found a document's directory from its ID, and a declared ID names none.

## Fix

Such a document records a 32-bit hash of the name of each directory between the manifest's and its file. A sync follows those hashes down to the deepest directory that exists, and applies the same guard.

| Option, not built | Reason |
|---|---|
| Store the path | It may name a client, which an opaque ID avoids. |
| Hash the absolute path | Each dated export would rewrite all documents. |
| Ask whenever any subdirectory has no row | An unrelated directory would stop every delete. |

## Cost

Eight bytes of metadata for each directory, and 15 more. A file that moves to another directory under the same ID is written again, with its updates and amendments.

## Tests

`test_emptied_directory_of_a_manifest_with_ids_needs_a_confirmation` and `test_manifest_with_ids_loses_rows_and_directories_without_a_confirmation`.
