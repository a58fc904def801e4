# Bug 19.4: a phrase misses documented matches

**Found by** an independent tester of the clients (a model).

**How it shows.** A symbol such as `№` or `₨` stands in a phrase's text, or a page label directly before a form feed in a document. `contains`
misses the passage.

**Cause.** Such symbols are decomposed to letters before they are classified. The splitter turns a form feed into one line feed, which is no
blank line.

**Fix.** A text that has such a symbol is compared twice, without them and with their letters. Dropping them in the character
table would be simpler, but `No. 123` would stop finding `№ 123`, and `株式会社` would miss `㍿`. Radicals stay letters, because PDFs have them in
place of Han characters. So does a currency sign that touches a letter: a model reads one word there, and the postings would miss the rest alone.

The splitter stores a page label beside a form feed as a margin ([bug 31.1](bug-31-01-margin-marker-in-text.md)).

**Cost.** One more pass over each candidate that is not ASCII, which was not timed.
A document that a release stored gains the label only with its next amendment.

**Test.** `test_count_follows_the_phrase_rules` in `tests/search/test_phrase_rules.py`, and
`a_passage_has_the_terms_of_the_words_beside_a_symbol` in `tests/unit/embedding/required_terms_test.cpp`.
