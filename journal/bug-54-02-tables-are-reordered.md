# Bug 54.2: the splitter took tables for the columns of a page

**Found by** an independent tester of the fixes for converted files (a model).

**How it showed.** In 11 of 29 PDF tables, the cells of a row were stored in different passages, one column after the other. The stored text no
longer showed whose wording a paragraph was.

**Cause.** The fix of 38.5 recognized a table by two thirds of its paragraphs ending together. With three paragraphs in a cell, only one third do.

**Fix.** The reordering is removed, with the identity check that existed for it. `document_fuzzer` requires the order of all characters again,
and allows only one added `-` directly after a soft hyphen.

**Cost.** A PDF with columns needs `pdftotext -raw`. [38.5](bug-38-05-converters-interleave-columns.md) has the numbers.

**Test.** `test_pdf_table_with_several_paragraphs_in_a_cell_keeps_its_rows` in `tests/cli/test_converted_files.py`, which failed before.

## The matcher read into the cell below

**How it showed.** The tester's `deposit to the settlement for the supplier` matched from the end of a column into the signature table.

**Cause.** The fix of 38.5 continued every full line on its column's next line, even if another row began there.

**Fix.** A column's paragraph ends at a blank line after which several columns have text, at a gap that different baselines cannot explain, and at a
sentence's punctuation. It continues after punctuation if another column's sentence wraps between the same two lines, because no row ends there.

The table covers the 69 PDFs of [38.5](bug-38-05-converters-interleave-columns.md) and of the tester. A false phrase is a cell's last two words and
the first two of the cell below, unless the document also has these words in that order. Three of them match without any reading of columns.

| Where a column's paragraph ends | False matches, of 3,527 | Missed sentences, of 14,659 | Missed phrases across punctuation, of 9,563 |
|---|---|---|---|
| No columns are read, as before 38.5 | 3 | 12,240 | 3,697 |
| At a short line only, as after 38.5 | 358 | 3,671 | 673 |
| Also at punctuation before a blank line (the first attempt) | 87 | 3,671 | 732 |
| Also at all punctuation | 39 | 3,671 | 1,662 |
| Also at all punctuation and all blank lines | 3 | 4,516 | 1,763 |
| Also at all punctuation and before all but lowercase letters | 3 | 8,894 | 2,680 |
| **The fix** | 3 | 3,671 | 1,037 |

**Cost.** 364 more phrases across punctuation are missed, and so are phrases down double-spaced columns. The releases miss these too.

**Tests.** `test_phrase_does_not_continue_in_the_cell_below` and `test_phrase_ends_with_a_cell_without_punctuation` failed before.
`test_phrase_continues_after_a_full_stop_beside_an_unfinished_sentence` covers the exception.

**Still open.** The table's false matches leave out one PDF, whose rows are single lines of sentence fragments without blank lines between them. There, 211
of 295 false phrases match, against 212 before and 144 under the strictest rule above. Such a table converts to the same text as a page with two
columns, so only reading no columns avoids this. That would miss 8,569 more sentences, so the old bug was worse and the fix of 38.5 stays.
`test_phrase_ends_with_a_cell_without_punctuation[adjacent_rows]` is expected to fail.
