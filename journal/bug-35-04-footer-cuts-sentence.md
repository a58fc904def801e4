# Bug 35.4: sentences were still cut at common footers

**Found by** an independent tester of the upgrade and the latest fixes (a model).

**How it showed.** Phrases were missed at the footers `Exhibit A-3`, `Schedule A - Page 3` and `Exhibit 10.3`. They were also missed at the footer `Exhibit 10.1`
or a long legend, if the page ended with a short paragraph whose last word is capitalized.

**Cause.** A line whose first number counts the pages was taken for a heading, also at the bottom of a page. And a short paragraph before a known margin was taken
for a heading, whatever followed.

**Fix.** At the bottom of a page, a label that starts with a name such as `Exhibit` starts no clause. After a short open paragraph, a known margin is also skipped if
the text continues in lowercase, or if the margin has no sentence that could be a clause's text.

**Failed attempt.** Accepting every such line without a full stop took `1. The Supplier shall deliver` for a footer, in a test whose pages each end with
such a line. So the footer `3. Master Agreement` still counts as a clause.

**Check.** 991 documents were split before and after: 25 CUAD contracts in 29 styles of margins, and 266 other layouts of the real texts, with a bare page number
or no margin. Only 141 documents with the affected margins changed. They lost 1,040 cuts, none of which the same contract has with a bare page number. Of their
230 new cuts, it has 225.

**Cost.** Such documents get other passages when they are loaded again. A short paragraph, a legend with a full stop and a capitalized continuation still read as a
heading, its text and a new paragraph.

**Test.** `test_margin_of_any_documented_form_keeps_its_sentence_whole` and `test_margin_after_a_short_paragraph_keeps_its_sentence_whole` in
`tests/search/test_phrase_rules.py`.
`test_margin_like_a_clause_keeps_its_sentence_whole` shows the two remaining cases, and is expected to fail.
