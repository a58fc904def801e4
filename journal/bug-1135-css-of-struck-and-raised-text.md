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

## Regressions of the first fix

An independent tester (a model) found four inputs whose live text left its sentence or was split. Each rule is narrower now:

| Input | Rule |
|---|---|
| `.price span:last-child` undoes the strike of `.price span` | An unsupported selector undoes a strike or a vertical alignment for every element that it may match. Struck text then stays, as under 0.3.0. |
| `:is(del, span, s) ins` struck each `span` | A comma within parentheses or brackets separates no selectors. |
| The flex items `$`, `1,500` and `.00` became three words | Flex items are blocks only with a gap, `justify-content: space-*` or a column direction. Margins do not count. |
| `vertical-align: super` made a note of `30` in `within 30 days` | Text that CSS raises is a superscript only if no white space precedes it. |

None of 352 public e-mails and templates changed.

A later tester found that the common reset `*[x-apple-data-detectors]` then cancelled every strike. A selector of only an attribute or a state now undoes nothing, and `:link` only the strike of a link.

The price is that `[data-current]{text-decoration:none}` no longer undoes a strike, which the last tester showed. It is listed with bug 1054.
