# Bug 612: operators that touch punctuation were ignored, and strokes were not

## Found by

An independent tester (a model).

## How it showed

In `match`, `rent.!` lost its root mark, and `rent,OR,due` was read as a phrase. `Lodz` missed `Łódź`.

## Cause

Operators were recognized only directly after a letter or between spaces. Anything else was punctuation, which the tokenizer drops. Unicode decomposes no letter with a stroke, so dropping accents left it.

## Fix

Both get a 400 with the position. A hyphen is no such separator, so `DO-NOT-CALL` stays a term.

The tokenizer of phrases maps 33 such letters to ASCII. No model's character table changes, and the new tokenizer version rebuilds the word index. A gateway still sends tokens with their strokes, and the
node removes them. So the messages do not change and need no cluster version: with 0.3.0 and this build side by side, `Łódź` counted all 8 passages, and `Lodz` the 5 on the upgraded node.
Indexing both spellings was rejected, because every Polish or Danish passage would have taken the slow path for alternative readings.

## Cost

An unquoted term such as `Portland,OR` now needs quotation marks. Words that differ only in a stroke, such as the Danish `for` and `før`, match each other, as those with accents do.

## Tests

`tests/unit/words/match_operators_test.cpp` and `tests/search/test_stroked_letters.py`.
