# Bug 916: numbers after a Hebrew or Arabic prefix were reversed

## Found by

An independent tester (a model).

## How it showed

`1,500` was stored as `500,1`, and `12.5%` as `%5.12`.

## Cause

Only runs of digits kept their order when a word was reversed.

## Fix

Separators between digits, and signs beside them, belong to the number, as in Unicode's bidirectional algorithm.

## Cost

None that was measured.

## Tests

`tests/unit/ingest/page_direction_test.cpp`.
