# Bug 919: the label of a Word paragraph without text was lost

## Found by

An independent tester (a model).

## How it showed

"Schedule 2" on its own line was missing, and the schedule was cited as the clause before it.

## Cause

A label was written with the first text of its paragraph.

## Fix

It is also written at the paragraph's end, unless it is a bullet or the paragraph is hidden or deleted.

## Cost

The unused numbered lines of a form are stored, as Word shows them.

## Tests

`test_label_of_a_paragraph_without_text_is_stored` in `tests/ingest/test_word_content.py`.
