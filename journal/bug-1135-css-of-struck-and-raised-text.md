# Bug 1135: an HTML e-mail kept text that a style sheet strikes through

## Found by

An independent tester (a model).

## How it showed

A class with `line-through` gave `3060 days` and `may not sublet`. `vertical-align: super` gave `$5001`, and two flex items `10030`.

## Cause

The cascade knew only an element's own `display`.

## Fix

It also decides `text-decoration`, `vertical-align` and `float`, and the children of a flex or grid container are blocks. An inline block and a left float still join their neighbors, since a browser may show them as one word.

## Cost

None of 244 public e-mails and templates changed. Reading them took 0.29 s before and 0.30 s after, in one run.

## Tests

`test_html_has_the_words_that_a_browser_shows`, and `has_html5_entities_and_the_marks_that_css_raises`.
