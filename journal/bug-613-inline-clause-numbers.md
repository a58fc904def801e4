# Bug 613: clause numbers from 1.10 on were missed within a line

## Found by

An independent tester (a model).

## How it showed

The passages of 1.10 and later clauses reported the clause 1.9.

## Cause

Within a line, a number that resembles a price never started a clause.

## Fix

It does if it has a title and follows an accepted number. The bug's other half, highlights at the end of a passage, needs the next passage, and is open.

## Cost

15 MB of CUAD give 29,189 passages instead of 28,592, with bug 603's fix.

## Tests

`numbers_the_clauses_of_one_line_beyond_nine_with_any_space` in `tests/unit/ingest/split_tokens_test.cpp`.
