# Bug 54.2: the splitter took tables for the columns of a page

**Found by** an independent tester of the fixes for converted files (a model).

**How it showed.** In 11 of 29 PDF tables, the cells of a row were stored in different passages, one column after the other. The stored text no
longer showed whose wording a paragraph was.

**Cause.** The fix of 38.5 recognized a table by two thirds of its paragraphs ending together. With three paragraphs in a cell, only one third do.

**Fix.** The reordering is removed, with the identity check that existed for it. `document_fuzzer` requires the order of all characters again,
and allows only one added `-` directly after a soft hyphen.

**Cost.** A PDF with columns needs `pdftotext -raw`. [38.5](bug-38-05-converters-interleave-columns.md) has the numbers.

**Test.** `test_pdf_table_with_several_paragraphs_in_a_cell_keeps_its_rows` in `tests/cli/test_converted_files.py`, which failed before.
