# Bug 25.2: the splitter cut a sentence at a long margin

**Found by** an independent tester of the clients (a model).

**How it showed.** A phrase was missed at a footer of over 160 bytes or of over four lines, because its parts were in two passages.

**Cause.** The margins that a phrase skips and those that the splitter does not cut at were found separately, with different limits.

**Fix.** The splitter starts from those of the former that interrupt a sentence, and adds its weaker guesses. Taking all of them failed two
unit tests, in which the pages repeat a clause's text.

**Cost.** Such documents get other passages when they are loaded again.

**Test.** `test_margin_of_any_documented_form_keeps_its_sentence_whole` in `tests/search/test_phrase_rules.py`.
