# Bug 612: operators that touch punctuation were ignored

## Found by

An independent tester (a model).

## How it showed

In `match`, `rent.!` lost its root mark, and `rent,OR,due` was read as a phrase.

## Cause

Operators were recognized only directly after a letter or between spaces. Anything else was punctuation, which the tokenizer drops.

## Fix

Both get a 400 with the position. A hyphen is no such separator, so `DO-NOT-CALL` stays a term. The bug's other half, `Lodz` for `Łódź`, changes the tokens of
stored text, and is open.

## Cost

An unquoted term such as `Portland,OR` now needs quotation marks.

## Tests

`tests/unit/words/match_operators_test.cpp`.
