# Bug 31.11: a phrase with a symbol missed a text that spells it

**Found by** an independent tester of the text fixes (a model). No release had the bug.

**How it showed.** `at 25℃ or less` missed `at 25°C or less`, and `㍻5年` matched `令和5年`.

**Cause.** The fix of [bug 19.4](bug-19-04-phrase-misses-symbols.md) dropped such symbols from the phrase too.

**Fix.** In a phrase they mean their letters, as in the releases. Trying both forms was rejected, because `25℉` would then match `25°C`.

**Cost.** The phrase `lease № 7` does not match `Lease 7`. A phrase cannot spell one of a text's symbols and leave out another.

**Test.** `test_count_follows_the_phrase_rules` in `tests/search/test_phrase_rules.py`.
