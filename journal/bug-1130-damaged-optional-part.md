# Bug 1130: a damaged part without text refused a Word file

## Found by

An independent tester (a model).

## How it showed

Release 0.3.0 read a file with a damaged `word/settings.xml`, and this one refused it.

## Cause

The reader now also opens the settings, comments, charts, diagrams and further relationships, and each failure refused the file.

## Fix

Only the body, styles, numbering, notes, headers and footers are required, and they are read first, so no other part uses up their limits. If another part may have text, the document is stored and named as incomplete.
Without readable settings, the headers of even pages are stored, as in 0.3.0.

## Cost

Three of 2,451 public Word files are no longer refused, and no other changed.

## Tests

`tests/ingest/test_word_optional_parts.py`.
