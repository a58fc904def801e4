# Bug 5.12: for a stop word or a hyphenated word, passages without it came first

**Found by** independent testers of the search and of drift (models). **Open.**

**How it showed.** With a model fitted on CUAD, 7 to 9 of the first 10 hits for `may`, `not` and `all` had the word. For `non-compete` and
similar words, a passage without the word outranked passages with it.

**Cause.** Model format 3 gives a stop word no term. A hyphenated word that the model does not know is matched through its parts, which another
passage can have too.

**Why it is not fixed.** Both rules are part of the format's specification, so a change would alter the vectors or the distances of existing
models. That needs a new model format. Ordering the hits by anything but their distance would break the promise of an exact answer.
Adding an implicit `contains` would do so too, since it drops the nearer passages.
`contains` with the same word gives only passages that have it.

**Test.** `tests/search/test_one_word_queries.py`, whose two cases are expected to fail.
