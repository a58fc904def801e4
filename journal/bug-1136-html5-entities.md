# Bug 1136: the named characters of HTML5 were stored undecoded

## Found by

An independent tester (a model).

## How it showed

`&dollar;1&comma;000` was stored as it stands, so `$1,000` was missed.

## Cause

libxml2 2.9 knows only the names of HTML 4.

## Fix

The reader decodes the other 1,872 names from a table. It tells them from `&amp;dollar;` by the pieces in which the parser reports them.

## Cost

None of 244 public e-mails and templates changed.

## Tests

`test_html_has_the_words_that_a_browser_shows`, and `has_html5_entities_and_the_marks_that_css_raises`.

The same tester found that a body with ISO-2022-JP only in `<meta>` stayed undecoded, because its bytes are valid UTF-8. Its escapes now count too, which `test_body_has_the_text_that_it_shows` checks.
