# Bug 1131: text records of EMF pictures were skipped silently

## Found by

An independent tester (a model).

## How it showed

A picture's text in single bytes, in EMF+ or as glyph indexes was not stored, and no message said so.

## Cause

The reader knew only `EMR_EXTTEXTOUTW`, and ignored each record that it could not decode.

## Fix

It reads all five text records of EMF, those with single bytes in the charset of the selected font. It reads the two of EMF+ unless the picture repeats them as EMF records.
Glyph indexes need a font that the file lacks, so a warning names such a picture, and a damaged one. That is no error, because a logo in pixels is none either.

## Cost

Of 2,451 public Word files, three gained text and two a warning. Reading them all took 1.86 s before and 1.85 s after, in one run.

## Tests

`tests/unit/ingest/metafile_text_test.cpp`, and `test_picture_with_glyph_indexes_is_named`.
