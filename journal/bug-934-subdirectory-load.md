# Bug 934: a load of a subdirectory disabled a later wall

## Found by

An independent tester (a model).

## How it showed

A subdirectory of a source was loaded with the value of a later wall. After a rename, the source's sync stored the file outside the wall.

## Cause

Each directory argument is a whole source. The load therefore declared the wall's value, and took the document from the source of the parent directory.

## Fix

Without `--sync`, a load treats a file whose document has a later wall in another source like a file argument: it declares nothing, and the document keeps its source.

A sync of the subdirectory had the same effect. It now takes such a document only from a source that it replaces: a directory replaces its subdirectories, and a manifest any source but a directory.
Otherwise it refuses the file, until `--amend` says that the old source has ended.

| Option for the sync, not built | Reason |
|---|---|
| Take the document, and declare nothing | The parent's sync no longer lists it, so a file that is renamed and edited leaves the wall. |
| Leave the document in its source silently | If that source has ended, no sync ever notices a rename. |
| Keep the document in both sources | A row that moves from one manifest to another would stop the first for good. |

## Cost

Replacing a directory by a manifest, or the reverse, needs `--amend` once if there are later walls. Two manifests that list one file still take it from each other, and each declares its values.

## Tests

`test_later_wall_follows_its_file_after_loads_of_a_subdirectory`, and `tests/cli/test_source_boundaries.py`.
