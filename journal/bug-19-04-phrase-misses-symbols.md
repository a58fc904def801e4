# Bug 19.4: a phrase misses documented matches

**Found by** an independent tester of the clients (a model).

**How it shows.** A symbol such as `№` or `₨` stands in a phrase's text, or a page label directly before a form feed in a document. `contains`
misses the passage.

**Cause**, as read in the code. Such symbols are decomposed to letters before they are classified. The splitter turns a form feed into one line
feed, which is no blank line.

**Open.** No fix has been attempted.

**Test.** `test_phrase_ignores_a_symbol_that_decomposes_to_letters` in `tests/api/test_open_document_bugs.py`, an expected failure.
