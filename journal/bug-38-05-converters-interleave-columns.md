# Bug 38.5: the documented converters interleaved columns

**Found by** an independent tester of the clients and packages (a model).

**How it showed.** `contains` missed 310 of 842 sentences in a Word table, and 837 in a PDF with two columns.

**Cause.** Both converters wrap each column and write the columns side by side, so the words of one interrupt the sentences of the other.

**Fix for Word files.** The documented command has `--wrap=none`. A row is then one line, so the splitter cuts a line of over 2,000 bytes between its
sentences, also in a table.

**Failed attempt.** `--wrap=none` alone pads each line of a table with several paragraphs in a cell to the longest one. 300 clauses became 1.8 MB and
1,201 passages, many of them only borders. With the walk-through's `sed`, they become 222.

**Left open for PDF files at first.** Without `-layout`, the tester still missed 781 sentences, and the rows of tables are lost. The splitter cannot reorder the columns:
its passages hold the text in order, and the text does not show whether columns are read downwards or across.

**Cost.** Word files with tables have to be converted and loaded again.

**Test.** `test_sentences_of_a_word_table_stay_whole` in `tests/cli/test_converted_files.py`.

## Failed attempt for PDF files: reordering the columns

Several pages do show how their columns are read: the cells of a row start together, and the paragraphs of a page's columns do so only by chance.

1. The splitter writes columns of running text one after another, unless their paragraphs end together, on that page or on the pages around it.
2. A table stays as it is. The matcher also reads each of its wrapped columns downwards, which needs no reload.
3. A file counts as unchanged if a release has stored its text in either order.

Chromium printed passages of CUAD, the BGB and Mozilla's Russian terms in 10 layouts with two or three columns, and in 9 tables. The numbers are
the whole sentences that `contains` misses.

| | Sentences | Before | After | `pdftotext -raw`, without the fix |
|---|---|---|---|---|
| Columns | 4,199 | 3,941 | 75 | 18 |
| Tables | 5,229 | 3,947 | 1,360 | 307 |

No sentence that was found before is missed. The passages of the 9 tables, and of 778 other texts without page columns, are the same byte for byte.

**Failed attempts.**

- `-raw` finds more, but drops blank lines and the alignment of rows, and depends on the order in which a PDF was drawn. The manual recommends it only for long cells.
- Judging each page alone reordered pages of 3 of the 9 tables, and missed 326 sentences in columns. Judging the whole document reordered 24 of 301
  table pages that followed many pages in columns.
- The matcher took wide spaces in justified lines for gutters, in 286 places. A column now has to be left-aligned, which leaves none of them.

**Cost.** A PDF with columns gets other passages at its next load. A phrase can match from a full line of one cell into the cell below it. A
small table between paragraphs in columns is reordered with them if it shares their gutter. Splitting 16 MB of tiny pages takes up to 2.5 times as long.

## Why the reordering was undone

An independent tester of the fixes for converted files (a model) printed 29 other tables, and the splitter reordered pages of 11. These included
5 of 6 bilingual contracts (18 of 108 rows), and tables of original and amended wording. It also reordered a signature table below two columns in
4 of 9 layouts ([54.2](bug-54-02-tables-are-reordered.md)). Of 32 renamed copies without form feeds, 17 left their wall instead of 5
([54.3](bug-54-03-copy-without-form-feeds.md)).

The tester advised keeping it: missed sentences fell from 1,066 to 55 in 21 PDFs with columns, and from 1,931 to 309 in those 11 tables. It was
undone because it guesses, a wrong guess changes whose wording a stored paragraph is, and a table must be cut only between rows.
Steps 1 and 3 are removed. Step 2 changes no stored text, and stays.

| Missed sentences | Sentences | At first | With the reordering | Now | Now, with `pdftotext -raw` |
|---|---|---|---|---|---|
| Columns | 4,199 | 3,941 | 75 | 1,493 | 18 |
| Tables | 5,229 | 3,947 | 1,360 | 1,360 | 307 |

The walk-through therefore converts a PDF with columns with `-raw`. PDFs that Word has printed were not tried.

**Still open.** With `-layout`, a passage can end between two lines of a sentence. `test_phrases_are_found_in_full_pdf_pages_with_two_columns` and
`test_phrase_is_found_in_a_table_row_that_exceeds_a_passage` are expected to fail.

**Tests.** `test_phrase_is_found_in_a_pdf_with_two_columns`, `test_pdf_table_keeps_its_rows_and_matches_phrases_within_its_cells` and
`test_phrases_are_found_in_pdf_columns_after_the_raw_conversion`.
