# Bug 613: clause numbers from 1.10 on were missed within a line, and highlights were wrong at a passage's end

## Found by

An independent tester (a model).

## How it showed

The passages of 1.10 and later clauses reported the clause 1.9. `force` at the end of a passage was not highlighted for `force majeure` beside another term, and was for `force of law`.

## Cause

Within a line, a number that resembles a price never started a clause. The highlighter saw one passage, and guessed that an unfinished phrase matched if no other did.

## Fix

It does if it has a title and follows an accepted number. If a passage ends within a phrase, the gateway reads the following passages through the caller's wall, and doubles their number
until the phrase is decided. Having nodes send the successors would have changed the scan's reply for a rare case.

## Cost

15 MB of CUAD give 29,189 passages instead of 28,592, with bug 603's fix. In the first version, a hit that ends within a phrase cost one document read. With `contains` of `of the` and highlights on
20,000 passages, the median of 300 searches was 1.99, 2.10 and 2.70 ms before, and 2.07, 2.58 and 2.33 ms after, on a busy machine.

## Tests

`numbers_the_clauses_of_one_line_beyond_nine_with_any_space` in `tests/unit/ingest/split_tokens_test.cpp`, and `tests/search/test_highlights_across_passages.py`.

## Regressions of the first fix

An independent tester (a model) found two.

- Beside amendments, 89 and 109 of 1,500 hits had no highlight, because an amended passage got no successors. The gateway now reads the successors, then checks the passage's text, and repeats the search or list
  if that has changed. A write of only a successor can remove the phrase too. So a passage that ends within a phrase and has no highlight is accepted only if its successors had the same versions before the
  selection, which costs a second attempt. After 16 attempts the request gets a 503. 0 of 1,500 hits now lack their highlight.
- Each hit read a page of its document, whose digest needs the records of all passages, with a deadline of 5 s. With 130,000 passages and `k=100`, a search took 5 to 6.2 s or got a 503. The gateway now reads the successors by ID
  and applies the caller's walls itself, as for a get. That takes 0.02 to 0.03 s, and works with nodes of 0.3.0, unlike a new field that omits the digest. The reads end at 5/6 of `timeout_ms`, with a 429.

If a write changes only a successor and the passage still has a highlight, its highlights may follow the later version.

`test_hit_keeps_its_highlight_during_amendments` covers the first. The speed of the second was measured with the tester's script.
`tests/search/test_highlight_timeout.py` delays the read of a successor for 4 s. With a deadline of 5 s for those reads, it got a 200 instead of the 429.
