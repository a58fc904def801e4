# Bug 931: an edited file lost its updates to a copy of its former bytes

## Found by

An independent tester (a model).

## How it showed

A contract was edited, and a new file had its former bytes, such as a backup or the same blank form. The sync gave the updates to the new file, and stored the edit as a new
document, even outside its declared wall. If the new file was another client's, both were refused forever.

## Cause

The planner knew only digests, by which this equals a rename and a new file under the old name.

## Fix

Before the plan, such a file is compared with its stored text. If it has over half of the stored word trigrams, it may be an edit. If it also declares what the last load declared, and
the other file does not, it is one, and the other file is no move (but see [bug 995](bug-995-renumbering-taken-for-edit.md)). Otherwise the histories look alike, and the file is refused if a new document would lack a field or a wall value.

The text alone decides nothing, because renumbered contracts from one template resemble each other too.

## Cost

One document read and one more conversion for each edited file whose stored bytes another file or document has. A renumbering is refused for one file if a new contract from the same template
takes the first name, and the former one has an update or another wall value.

## Tests

`tests/cli/test_edit_beside_copy.py`, and the step `edit_beside_copy` of the seeded model.
