# Bug 614: for a stop word or a hyphenated word, passages without it come first

## Found by

An independent tester (a model). It was [bug 5.12](bug-5-12-one-word-queries.md), and is open.

## How it shows

A search for `may` or `self-insurance` ranks some passages without the word before passages with it.

## Cause

Model format 3 gives a stop word no term, and divides a query's weight between a hyphenated word and its parts.

## Attempts

Neither an existing model's distances nor the order by distance may change, which leaves the re-ranker and a new format. The table counts the hits that have the word, among the first ten for eight words of each
kind, on 20,000 CUAD passages with the default model. A hyphenated word also counts without its hyphen.

| Option | Stop words, of 80 | Hyphenated words, of 64 |
|---|---|---|
| Format 3 | 75 | 60 |
| With `rerank` | 80 | 57 |
| A prototype: passages have terms for stop words, and a query of one word or compound has only its own term | 80 | 63 |
| The prototype with `rerank` | 80 | 64 |

The re-ranker is no fix, since it is optional and reorders only the nearest 50 hits. The prototype passes both expected failures, so a format 4 can fix the bug for new models.

It has not been built. A passage would have 14 more word terms beside 38, and their effect on the memory and the throughput of a shard of 5 million passages has not been measured. The format also needs
a gate wherever a model enters a cluster, anchors for the new terms, and the Python reference. A user would have to upgrade the model and embed every passage again.

## Cost

None so far. The prototype's vector files were 1.6% larger.

## Tests

`tests/search/test_one_word_queries.py`, whose two cases are expected to fail.
