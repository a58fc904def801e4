# Bug 15.2: a phrase is missed at a margin with a page number

**Found by** an independent tester of the search fixes (a model).

**How it shows.** `change of control` is not counted if a footer such as `Page 3 of 12 - Confidential` stands between its words. The tester showed
seven numbered margins that the manual said were skipped.

**Cause.** The fix of bug 2.15 guessed margins from the length, case and punctuation of lines, under conditions that the manual did not state.

That guess also matched phrases across words of the contract ([bug 15.1](bug-15-01-phrase-skipped-contract-words.md)), so it was removed.

**Fix.** Only the splitter sees the whole document. It finds the lines that successive pages repeat at the same position, apart from a number
that counts the pages, and stores their positions with each passage. The matcher may skip such lines. A first version marked
them in the text itself, which was [bug 31.1](bug-31-01-margin-marker-in-text.md). Keeping the form feeds was rejected, because they do not say where a margin ends.

**Check.** Three CUAD contracts were printed by Chromium and converted by `pdftotext`. The phrases are the four words around a page break inside
a sentence. No line of a contract's body was marked.

| Margins | Phrases | Found before | With `-layout` | Without |
|---|---|---|---|---|
| A bare page number | 34 | 12 | 34 | 34 |
| Two headers and two footers, side by side | 22 | 1 | 22 | 22 |
| None | 46 | 46 | 46 | 46 |

A first version required a blank line between the body and its margin. Without `-layout` that line is often missing, and only 5 of the 22
phrases were found. The rule was adjusted on these files, so the figures are a best case.

**Cost.** Stored documents gain only when they are loaded again.
A line of the contract that three successive pages repeat at their edge counts as a margin.

**Later additions.** Roman page numbers count pages too. A line such as `Page 3 of 12 - Confidential` at a page's edge is a margin by itself. Without
form feeds, three bare numbers that ascend at the distance of pages are, if one of them interrupts a sentence. These three rules were tried only on
the tests' texts.

**Still open.** Any other margin that only one page has. See [bug 2.15](bug-2-15-phrases-and-page-layout.md) for why no rule can find it.

**Test.** `test_count_finds_a_phrase_around_a_running_margin` and `test_phrase_skips_no_word_beside_a_running_margin` in
`tests/search/test_phrase_rules.py`. `test_count_finds_a_phrase_around_a_numbered_margin` has the margins of one page, and is expected to fail.
