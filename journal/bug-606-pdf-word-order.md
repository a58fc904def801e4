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

A value at the start or end of a line moves there if it lies on underscores, or if text that was drawn earlier spans its position, which no neighboring cell or column
does. A first rule, which also accepted a near value below a paragraph, pulled the next cell into a cell of two lines. A single word in expanded letters is joined,
and its line is stored in both readings ([bug 944](bug-944-letter-groups-and-forms.md)).

## Cost

Of 85 public PDFs, about ten changed. Most lost fused words. Sheet music and one OCR text have another order, and one table has two cells joined.
The rule for the ends of a line changed about 20 of 960 public PDFs. Forms gained, and sheet music, formulas and two adjacent captions have another order.

## Tests

`tests/ingest/test_pdf_words.py` and `tests/unit/ingest/page_direction_test.cpp`.
