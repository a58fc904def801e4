# Bug 1054: the comparison of an e-mail's alternatives erred in both directions

## Found by

An independent tester (a model).

## How it showed

A paragraph with a link or a list label was stored twice. An HTML paragraph that differed only in `€` or `%` was dropped.

## Cause

The plain body has a link's URL between its words, and other labels than the HTML reader generates. Symbols were no words.

## Fix

The plain body counts as it is, without bracketed links and images, and without any URL. A generated label is not compared. Currency and percent signs are words.
Removing URLs and labels from both sides would drop a paragraph that shows another URL or date.

## Cost

One of 341 e-mails changed, from 13,140 to 8,333 characters, and lost no distinct word. A phrase misses the words on both sides of a URL in the plain body, as in 0.3.0.

## Tests

`test_html_alternative_is_stored_only_if_its_content_differs`.

Still open: the stored plain body keeps a URL within its sentence, so a phrase across it is missed, as under 0.3.0. A second reading without the URLs was not tried.
