# Bug 1134: a drop cap split its word, and a raised digit joined an amount

## Found by

An independent tester (a model).

## How it showed

`This` was stored as `T` and `his`, and `$500` with a 1 that `w:position` raises as `$5001`.

## Cause

The reader knew neither `w:dropCap` nor `w:position`.

## Fix

A drop cap's paragraph joins the next one. A number that is at least 2 points above the text before it is a word of its own.
Unlike a superscript, it never leaves its sentence, because the position does not say that it marks a note.

## Cost

Four of 2,451 public Word files changed, all at a drop cap.

## Tests

`tests/ingest/test_word_stories.py`.
