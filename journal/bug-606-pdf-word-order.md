# Bug 606: PDF words were fused, spaced or reordered

## Found by

An independent tester (a model).

## How it showed

Staggered columns gave `Thegoodthe`, expanded text `L E A S E`, a Hebrew page `2020 Halcyon Fund`, and a form's value stood at the end of its page.

## Cause

A row's reference drifted downward word by word, and words joined at any negative gap. The letter gap had a fixed limit. Numbers were trimmed from a Latin run.
No step returned late words to their row.

## Fix

A row ends where the drawing returns to its start on a lower line. Words that mostly overlap stay apart. Single letters with two sizes of gap are expanded text.
A rule that gave a number to the Latin word on its left was undone (bug 936). A late word that starts in a gap of an
earlier row, near its left side, moves there.

Still open: a value at the start or end of a line, which positions do not tell from the next column, and a line with a single expanded word.

## Cost

Of 85 public PDFs, about ten changed. Most lost fused words. Sheet music and one OCR text have another order, and one table has two cells joined.

## Tests

`tests/ingest/test_pdf_words.py` and `tests/unit/ingest/page_direction_test.cpp`.
