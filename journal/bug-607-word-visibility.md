# Bug 607: invisible headers matched, and visible text was lost

## Found by

An independent tester (a model).

## How it showed

A first-page header that was switched off was stored. Watermarks, SmartArt and the values of bound content controls were not.

## Cause

The reader took all header parts, and followed no other relationship and no attribute with text.

## Fix

It follows the sections' references, `titlePg` and `evenAndOddHeaders`. It reads WordArt, the labels of diagrams and charts, and the bound value of a text or list
control. A bound date or rich text keeps its stored text. Comments are stored as notes, which is a part of bug 615.

A sync replaces a text of 0.3.0 only if the new one has all its letters and digits, so a file with a disabled header kept its old text, and its other mistakes.
The readers now also return what they leave out on purpose, and that comparison counts it.

## Cost

More parts are parsed, and count toward the limit of 128 MiB.

## Tests

`tests/ingest/test_word_content.py`.
