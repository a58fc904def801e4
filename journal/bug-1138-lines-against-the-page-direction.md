# Bug 1138: a bilingual PDF had its amounts moved out of their sentences

## Found by

An independent tester (a model).

## How it showed

On a page with more Arabic than English, the line `15,000 dirhams by the first day of` was stored with its amount last.

## Cause

A number at the end of a run against the page's direction stayed outside that run, which is right for `100 USD` in an Arabic sentence.

## Fix

A run includes such numbers if nothing else is in its cell, and it has four words or lies directly below such a line. The numbers are recorded as moved, so that a sync recognizes the text of 0.3.0.

## Cost

None of 1,504 public PDFs changed. An Arabic paragraph with a line of only a number and four Latin words now has that number at the wrong end.

## Tests

`test_english_lines_of_an_arabic_page_keep_their_numbers`, and `has_the_marked_ligatures_and_the_numbers_that_have_moved`.
