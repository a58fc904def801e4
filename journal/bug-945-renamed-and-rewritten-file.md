# Bug 945: a renamed and rewritten file left its later wall

## Found by

An independent tester (a model).

## How it showed

A walled file was renamed and mostly rewritten, and another file took its name. The sync stored the renamed one outside the wall.

## Cause

A file under the document's name counted as its edit, unless another file had most of the stored text.

## Fix

The history looks like a rewrite in place beside an unrelated new file, so the load refuses to guess. If the file with the name has less than half of the stored word trigrams, the load stops when it would store
another file outside that wall which is new, or has lost most of its own text too. Moves, edits and copies of the rewritten file do not count.

Refusing only the other files was rejected unbuilt: the amendment would remove the evidence, and the next sync would store them.

## Cost

A real rewrite of a file with a later wall stops its source if the same load has a new file, until the rewritten file is loaded by itself. The rule misses a successor that shares over half of the text, as one
from the same template may, and a renamed file that appears only in a later sync.

## Tests

`tests/cli/test_rewritten_files.py`.
