# Bug 946: another contract under a file's name got its updates

## Found by

An independent tester (a model).

## How it showed

A file was removed, and another contract took its name and its updates. Or a walled file was backed up, rewritten and copied, and the copy was stored outside the wall.

## Cause

A changed file always amended its document. The copies of a refused file got its wall only if it had most of the stored text.

## Fix

A sync refuses a file that has both other declared metadata and less than half of the stored text, if its document has a field that it would inherit. It also refuses the copies of a file that it refuses as a
possible version of a walled document.

Two histories remain, because each gives the same files and documents as an ordinary one:

| History | It equals | A refusal would stop |
|---|---|---|
| Another contract with the same declarations takes the name | A new version that replaces a placeholder or an early draft | Each rewrite of a document with any update |
| A file is copied, and then rewritten | A rename, and a new file under the old name | Each renumbering of a document with any update |

Inodes and modification times do not tell them apart, because exports and most editors write new files. In both, a later wall stays with the document.

## Cost

One document read and one more conversion for each edited file whose declarations have changed and whose document has such a field. If it is a real rewrite, it has to be loaded once without `--sync`.

## Tests

`test_contract_of_another_client_gets_no_update` and `test_copy_of_a_rewritten_file_waits_beside_a_backup`. `tests/known_bugs` has the first remaining history.
