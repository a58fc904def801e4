# Bug 1054: the comparison of an e-mail's alternatives erred in both directions

## Found by

An independent tester (a model).

## How it showed

A paragraph with a link or a list label was stored twice. An HTML paragraph that differed only in `€` or `%` was dropped.

## Cause

The plain body has a link's URL between its words, and other labels than the HTML reader generates. Symbols were no words.

## Fix

The plain body counts as it is, without bracketed links and images, and without any URL. A generated label is not compared. Currency and percent signs are words, and `1.500` differs from `1,500`.
Removing URLs and labels from both sides would drop a paragraph that shows another URL or date.

## Cost

One of 341 e-mails changed, from 13,140 to 8,333 characters, and lost no distinct word.

## Tests

`test_html_alternative_is_stored_only_if_its_content_differs`.

## Links within a sentence

The plain body keeps a link's URL, so a phrase across it was missed. Such a link is now recorded like a margin of plain text, which a phrase may skip. That changes no character and no format.
A second reading without the URL was rejected, because it would count the sentence twice again. Moving the URL into a note would break the phrases that include it.
Five of 244 public e-mails and templates got such ranges. The test is `test_phrase_matches_once_with_or_without_a_link`.

## Blocks

`@media` rules now apply if they match a screen of 1,280 pixels, the name of an element ignores case, and a table has its implied `tbody` and `tr`. None of the 244 files changed.
The test is `test_html_has_the_words_that_a_browser_shows`.

Still open: selectors with attributes, pseudo-classes or siblings, and a style sheet after its elements. They need the whole tree, and the reader has only a stream of tags. That was not tried.
The expected failure is `test_block_of_a_sibling_selector_joins_no_words`.

## A link at the start of a passage

An independent tester (a model) found that such a link was not recorded, because a request may not have the offset 0. It now counts from after its opening bracket.
The missed phrases across generated links fell from 23 to 6 of 1,681. The three that were examined have the cut before a bare URL or after the opening bracket, which is still open.
