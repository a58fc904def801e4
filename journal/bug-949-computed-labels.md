# Bug 949: computed text appeared where the file shows none

## Found by

An independent tester (a model).

## How it showed

A Word `QUOTE` field with a deleted result was stored, an `AUTONUM` within a cross-reference shifted later numbers, an empty HTML item gave its number to the
next paragraph, and a struck `/` fused two words.

## Cause

The fixes of bugs 601, 608 and 924 did not consider these contexts.

## Fix

A `QUOTE` with a stored result and an `AUTONUM` within a `REF` are not evaluated. A label ends with its item, and a struck `/` ends a word.

## Cost

Such a cross-reference lacks its number, as in 0.3.0.

## Tests

New cases in `tests/ingest/test_word_content.py` and `test_email_content.py`.
