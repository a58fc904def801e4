# Bug 941: headings that were numbered like their pages were dropped

## Found by

An independent tester (a model).

## How it showed

Of `Lease of Unit 1` to `Lease of Unit 4` on pages 1 to 4, only the first was stored.

## Cause

Any number of an edge row that counted the pages was taken for the page's own.

## Fix

In a top row, a number that follows an ASCII word in the same line is no page number, unless that word means "page".

## Cost

A header such as `Confidential 3` is stored for each page. In a footer, `Unit 1` and `Unit 2` are still repeats.

## Tests

`test_edge_rows_that_differ_in_numbers_are_all_stored`.
