# Bug 25.1: phrases did not skip common headers

**Found by** an independent tester of the clients (a model).

**How it showed.** A phrase was missed at the header `Exhibit 10.1`, at the page number `21.`, at one in Arabic-Indic digits, and at `CONFIDENTIAL`
in both header and footer.

**Cause.** No line that looks like a clause's start was a margin, and none that its page has twice. Numbers were compared in ASCII.

**Fix.** Such a line is a margin if another page has it with the same first number, and for a header an earlier page. So `Schedule 2` and `Schedule 3` remain
headings. A second occurrence is allowed if it is a running line at the other edge. Lines are compared after the normalization of phrases.

**Cost.** Lines that differ only in case count as repeated.

**Left open at first.** A soft hyphen at the end of a page joins the footer's first word to the word before it. The models read it that way too, so the
postings lack the word's first part, and a change of the matcher alone would not find the passage.

**Test.** `test_margin_of_any_documented_form_keeps_its_sentence_whole` and the two tests after it in `tests/search/test_phrase_rules.py`.

**Later fix.** The splitter adds `-` after a soft hyphen that precedes a margin or a page label, as the printed page shows it. The models and the
matcher then read an ordinary hyphenated word. `test_count_finds_a_word_that_a_soft_hyphen_divides_at_a_footer` failed before. The stored text has
that one more character, and a stored document needs another load.

The splitter still drops nothing but white space, and adds the `-` before it cuts, so the limit of 2,000 bytes holds. `document_fuzzer` checks both.
As after any hyphen at the end of a line, each part of the word also matches alone.

**Still open.** A put has to store its text exactly, and a model's terms for that text must not change.
`test_count_finds_a_word_that_a_soft_hyphen_divides_in_a_put_passage` is expected to fail.

**Failed attempts.** The matcher got a second reading, with `-` for each soft hyphen at the end of a line. It matched all of `con-trol`, `termi-nation`,
`contract-or`, `good-will` and `depos-it` around `Page 3`. But under a seeded model of format 3, only `contract-or` was a candidate, because the postings have
the first part joined to `Page`. The other four passages would satisfy neither `contains` nor `excludes`.

Requiring no term for a word's first part still lost `good-will` and `depos-it`. It also raised the candidates for `sublicense` from 245 to
3,468 of 31,800 CUAD passages.
