# Bug 924: struck words were fused with their replacements

## Found by

An independent tester (a model).

## How it showed

A comparison in Word or HTML was stored as `thirtysixty days`.

## Cause

The readers ignored strikethrough.

## Fix

Struck text moves into a note. The sentence reads as amended, and no visible word is lost. Keeping it in place would make a struck "not" reverse the sentence.
A PDF draws the stroke as a line, which `pdftotext` does not report, so PDFs are unchanged.

## Cost

A phrase within the struck text still matches the document, in the note.

## Tests

`tests/ingest/test_word_content.py` and `test_email_content.py`.
