# Bug 15.1: a phrase matched across words of the contract

**Found by** an independent tester of the search fixes (a model). No release had the bug.

**How it showed.** With `SHALL`, the page number `7`, `NOT, UNDER ANY CIRCUMSTANCES WHATSOEVER,` and `BE LIABLE` on separate lines, a contract
matched `shall be liable`, and `excludes` dropped it.

**Cause.** The fix of bug 2.15 took up to six short lines around a page number for a footer and a header, unless they began in lowercase. Lines of a
contract look the same. It also took a bare number for a page number, so `within`, `30` and `days` between blank lines matched `within days`.

**Fix.** That guess is removed. A phrase skips only a single line between blank lines that is entirely a page label, such as `Page 3 of 12` or `- 3 -`.
The conditions on the preceding line are gone too, since a label does not need them. A form feed cannot vouch for a bare number, because a stored
passage has lost its form feeds.

**Cost.** A phrase that any other margin interrupts is missed, as in the releases: see [bug 15.2](bug-15-02-phrase-misses-numbered-margin.md).

**Test.** `test_count_follows_the_phrase_rules` in `tests/search/test_phrase_rules.py`, and `a_phrase_skips_no_words_of_the_contract` in
`tests/unit/embedding/phrase_text_test.cpp`.
