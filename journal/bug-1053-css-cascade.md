# Bug 1053: a style sheet split words and amounts of an HTML e-mail

## Found by

An independent tester (a model).

## How it showed

`$15,000` was stored as `$1 5 ,000`.

## Cause

`>` matched any descendant, and an element was a block if any rule said so.

## Fix

The declaration of `display` that wins the cascade decides: by importance, the `style` attribute, specificity and order. `>` matches only children. A style sheet for other media is ignored.

## Cost

None of 341 e-mails and 80 HTML templates changed. Selectors with attributes, pseudo-classes or siblings are still ignored.

## Tests

`test_element_that_css_shows_as_a_block_joins_no_words`.

An independent tester (a model) showed that `media="screen, print"` was ignored. Any list that names the screen without a condition now applies. [Bug 1054](bug-1054-alternative-bodies.md) has the later rules.
