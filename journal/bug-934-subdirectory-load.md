# Bug 934: a load of a subdirectory disabled a later wall

## Found by

An independent tester (a model).

## How it showed

A subdirectory of a source was loaded with the value of a later wall. After a rename, the source's sync stored the file outside the wall.

## Cause

Each directory argument is a whole source. The load therefore declared the wall's value, and took the document from the source of the parent directory.

## Fix

Without `--sync`, a load treats a file whose document has a later wall in another source like a file argument: it declares nothing, and the document keeps its source.

## Cost

Only a sync moves such a document to another source. A sync of the subdirectory with the wall's value still declares that wall.

## Tests

`test_later_wall_follows_its_file_after_loads_of_a_subdirectory`.
