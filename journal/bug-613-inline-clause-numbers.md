# Bug 613: clause numbers from 1.10 on were missed within a line, and highlights were wrong at a passage's end

## Found by

An independent tester (a model).

## How it showed

The passages of 1.10 and later clauses reported the clause 1.9. `force` at the end of a passage was not highlighted for `force majeure` beside another term, and was for `force of law`.

## Cause

Within a line, a number that resembles a price never started a clause. The highlighter saw one passage, and guessed that an unfinished phrase matched if no other did.

## Fix

It does if it has a title and follows an accepted number. If a passage ends within a phrase, the gateway reads the following passages through the caller's wall, and doubles their number
until the phrase is decided. If the passage has been amended since the search, its unfinished phrase is not highlighted. Having nodes send the successors would have changed the scan's reply for a rare case.

## Cost

15 MB of CUAD give 29,189 passages instead of 28,592, with bug 603's fix. A hit that ends within a phrase costs one document read. With `contains` of `of the` and highlights on
20,000 passages, the median of 300 searches was 1.99, 2.10 and 2.70 ms before, and 2.07, 2.58 and 2.33 ms after, on a busy machine.

## Tests

`numbers_the_clauses_of_one_line_beyond_nine_with_any_space` in `tests/unit/ingest/split_tokens_test.cpp`, and `tests/search/test_highlights_across_passages.py`.
