# Bug 38.5: the documented converters interleaved columns

**Found by** an independent tester of the clients and packages (a model).

**How it showed.** `contains` missed 310 of 842 sentences in a Word table, and 837 in a PDF with two columns.

**Cause.** Both converters wrap each column and write the columns side by side, so the words of one interrupt the sentences of the other.

**Fix for Word files.** The documented command has `--wrap=none`. A row is then one line, so the splitter cuts a line of over 2,000 bytes between its
sentences, also in a table.

**Failed attempt.** `--wrap=none` alone pads each line of a table with several paragraphs in a cell to the longest one. 300 clauses became 1.8 MB and
1,201 passages, many of them only borders. With the walk-through's `sed`, they become 222.

**Open for PDF files.** Without `-layout`, the tester still missed 781 sentences, and the rows of tables are lost. The splitter cannot reorder the columns:
its passages hold the text in order, and the text does not show whether columns are read downwards or across.

**Cost.** Word files with tables have to be converted and loaded again.

**Test.** `test_sentences_of_a_word_table_stay_whole` in `tests/cli/test_converted_files.py`. `test_phrase_is_found_in_a_pdf_with_two_columns` is
expected to fail.
