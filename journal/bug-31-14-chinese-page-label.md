# Bug 31.14: two new margin rules missed phrases

**Found by** an independent tester of the text fixes (a model). No release had the bug.

| How it showed | Cause | Fix |
|---|---|---|
| `第3页 共12页 - Title` was no margin. | A label with a page count was recognized by its four words. | It is recognized by its two numbers. |
| A sentence was cut at a Roman number at the top of a page. | The number counted as its lowercase continuation. | That of [bug 25.2](bug-25-02-sentence-cut-at-a-margin.md) |

**Cost.** None.

**Test.** `test_count_follows_the_phrase_rules` and `test_margin_of_any_documented_form_keeps_its_sentence_whole` in `tests/search/test_phrase_rules.py`.
