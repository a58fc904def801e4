# Bug 54.2: the splitter took tables for the columns of a page

**Found by** an independent tester of the fixes for converted files (a model).

**How it showed.** In 11 of 29 PDF tables, the cells of a row were stored in different passages, one column after the other. The stored text no
longer showed whose wording a paragraph was.

**Cause.** The fix of 38.5 recognized a table by two thirds of its paragraphs ending together. With three paragraphs in a cell, only one third do.

**Fix.** The reordering is removed, with the identity check that existed for it. `document_fuzzer` requires the order of all characters again,
and allows only one added `-` directly after a soft hyphen.

**Cost.** A PDF with columns needs `pdftotext -raw`. [38.5](bug-38-05-converters-interleave-columns.md) has the numbers.

**Test.** `test_pdf_table_with_several_paragraphs_in_a_cell_keeps_its_rows` in `tests/cli/test_converted_files.py`, which failed before.

**Still open.** The matcher reads from a full line into the cell below it. The tester's `deposit to the settlement for the supplier` still matches
from the end of a column into the signature table. In 59 layouts, 570 of 4,185 phrases made of a cell's last two words and the next cell's first
two matched. `test_phrase_does_not_continue_in_the_cell_below` is expected to fail.

**Failed attempt.** Ending a column's paragraph at a sentence's punctuation before a blank line left 298 of those matches. But of 9,563 real phrases
across such punctuation, 732 were missed instead of 673, because a cell can have blank lines too. Users search for real phrases, so it was not kept.
