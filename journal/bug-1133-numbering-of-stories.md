# Bug 1133: a numbered paragraph in a comment shifted the clause numbers of the body

## Found by

An independent tester (a model).

## How it showed

Clause 1.2 was stored as 1.3 after a comment, a footnote or a text box with a paragraph of the same list. A `LISTNUM` field in a table of contents did the same.

## Cause

All stories shared one set of counters.

## Fix

The body, the footnotes, the endnotes, the margins, each text box and each comment have their own. That is what docx4j's `NumberingStates` records of Word, which was not run here.
A `LISTNUM` field counts neither in the code of another field nor within `REF` or `TOC`. One more set of counters gives the labels of 0.3.0, so that a sync recognizes its text.

## Cost

One of 2,451 public Word files changed, which is docx4j's test of this rule.

## Tests

`test_number_outside_the_body_does_not_advance_its_list`, and `has_the_label_that_a_text_box_has_advanced`.
