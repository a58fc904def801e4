# Bug 603: the splitter changed tokens

## Found by

An independent tester (a model).

## How it showed

Passages ended within `exc-\nhangeable`, and within words and amounts after a clause number with U+00A0. A form feed beside a page label hid a phrase.

## Cause

The splitter had its own idea of a word, which differed from the tokenizer's. It also skipped from a clause number to the next U+0020, and replaced every form feed.

## Fix

The splitter asks the tokenizer. A cut is taken only if the 48 visible bytes on each side have the same tokens, joins and skips with and without it. A form
feed stays if replacing it would change them. So `ingest` now depends on `words`. Special cases for hyphens would have been a third definition of a word.

A first version tried forced cuts blindly, and the property test refuted it at seed 108: long words used up the attempts. The last resort now takes the
candidates from the tokens' ranges. With 48 attempts for each phase, 15 MB in which every line ends with a hyphen took 16 to 20 s instead of 1.2, so the limit is 8,
with which it takes 5.6 s.

## Cost

Reading and splitting 15 MB of CUAD took 423 to 485 ms instead of 282 to 332, in three alternating runs on a busy machine. That includes building the character
table once. One word of 15 MB took 0.8 s instead of 0.3.

## Tests

`tests/unit/ingest/split_tokens_test.cpp` compares phrase counts on 1,500 random texts and on their passages.
