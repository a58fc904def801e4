# Bug 608: e-mail bodies were misdecoded, fused or lost

## Found by

An independent tester (a model).

## How it showed

Windows extensions of charsets were refused or garbled, `<![endif]>` became a word, `<section>` fused words, and a plain alternative with only a byte order mark hid the body.

## Cause

Only Latin-1 was widened to its code page. libxml2 parses HTML 4, and the list of blocks was short. Flowed text kept its quote marks.

## Fix

Charset labels map to their extensions, in bodies and header fields. Irregular comments are removed before parsing, references from 128 to 159 are Windows-1252,
all blocks of HTML 5 separate words, and ordered lists have their numbers. Repeated header fields are all stored. The new test also showed that GMime drops the
rest of a subject after a padded base64 word, so such words are now decoded apart.

No HTML 5 parser was tried. Named references that HTML 4 lacks still stay as typed, and text with `display:none` is still stored.

## Cost

The HTML is copied once. Of 103 public test e-mails, one lost two comment markers, three gained words, and two got a warning for an image.

## Tests

`tests/ingest/test_email_content.py`. All its tests fail on 0.3.0.
