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

## Cost

More parts are parsed, and count toward the limit of 128 MiB.

## Tests

`tests/ingest/test_word_content.py`.
