# Bug 1137: the PDF reader deleted rows whose amount rose by one on each page

## Found by

An independent tester (a model).

## How it showed

Three pages ended with `USD 1,000,000`, `2,000,000` and `3,000,000`, and only the first row was stored. So it was with `2.5%`, with `Falcon Holdings 2 Limited`, and with the bare numbers 251 to 253 in the upper half of a page.

## Cause

Any digits that counted the pages were taken for the page's own number, even within an amount, and at any height.

## Fix

Digits of an amount or a decimal number never are. Outside the edge zone, as in a header, neither is a number after a word other than "page". A bare number above the page's position must lie in the outer quarter.
The rows are stored with the margins. In the body, they would change the order of the text, and a sync would no longer recognize that of 0.3.0.

## Cost

A footer such as `Acme 2` that lies over an inch from the edge is stored for each page. Two of 1,504 public PDFs changed, in which of two equal rows is stored.

## Tests

`test_edge_rows_that_differ_in_numbers_are_all_stored`.
