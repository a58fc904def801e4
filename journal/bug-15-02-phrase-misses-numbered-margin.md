# Bug 15.2: a phrase is missed at a margin with a page number (open)

**Found by** an independent tester of the search fixes (a model).

**How it shows.** `change of control` is not counted if a footer such as `Page 3 of 12 - Confidential` stands between its words. The tester showed
seven numbered margins that the manual said were skipped.

**Cause.** The fix of bug 2.15 guessed margins from the length, case and punctuation of lines, under conditions that the manual did not state.

**Why it stays open.** The same guess matched phrases across words of the contract ([bug 15.1](bug-15-01-phrase-skipped-contract-words.md)), and a
wider one would do so more often. It was removed, so every margin but a lone page label interrupts a phrase, even a bare page number. The manual says so.
A fix needs evidence from the whole document, such as lines that repeat at each form feed, stored with each passage. That was not built.

**Test.** The expected failure `test_count_finds_a_phrase_around_a_numbered_margin` in `tests/search/test_phrase_rules.py`.
