# Bug 1138: a bilingual PDF had its amounts moved out of their sentences

## Found by

An independent tester (a model).

## How it showed

On a page with more Arabic than English, the line `15,000 dirhams by the first day of` was stored with its amount last.

## Cause

A number at the end of a run against the page's direction stayed outside that run, which is right for `100 USD` in an Arabic sentence.

## Fix

None. The bug is open, as in 0.3.0.

One attempt was reverted: a run included such numbers if nothing else was in its cell, and it had four words or lay directly below such a line.
An independent tester (a model) found that it reversed ordinary right-to-left pages: `250 USD` below a product's name became `USD 250`, and the list item `1. Acme International Holdings Limited` got its label last.
The two kinds of paragraph draw the same words in the same order, and the word boxes do not state a paragraph's direction.

## Cost

The revert changed one of 1,753 public PDFs: a full stop is again at the wrong end of an Arabic line in a left-to-right page.

## Tests

`test_amount_below_a_latin_name_follows_the_direction_of_an_arabic_page`, and the expected failure `test_english_lines_of_an_arabic_page_keep_their_numbers`.
