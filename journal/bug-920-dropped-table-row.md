# Bug 920: a table row at the top of a PDF page was dropped

## Found by

An independent tester (a model).

## How it showed

An order form on page 5 lost its first row, because a table on page 1 started with the same one.

## Cause

One set of header rows served the whole file.

## Fix

A row is a repeated header only if the previous page has it as a first row, and ends within a table.

## Cost

None that was measured. Part 4 of ISO/IEC 29500 gains about 2,700 words with this fix and bug 602's.

## Tests

`test_first_row_of_a_later_table_is_no_repeated_header` in `tests/ingest/test_pdf_words.py`.
