# Bug 2.16: phrases treated symbols as words, and ignored vowels and voicing marks

**Found by** an independent tester of the search path (a model).

**How it showed.** `loi n 78-17` missed `loi n° 78-17`. The Thai words for "send" and "high" matched each other, and so did `ハン` and `パン`.

**Cause.** Phrases used the tokenizer's character table, which makes a token of a symbol, and drops every mark with a combining class.

**Fix.** Phrases have their own variant of the table, and the models' tables are unchanged. Symbols separate words. Voicing marks, viramas, and the
vowels and tone marks of Thai, Lao, Tibetan and Myanmar are kept. In a script without spaces, a mark belongs to the character before it, because
`ハ` would otherwise match the first half of `パ`. To select candidates, each word is read again with the model's table.

**Cost.** A Thai phrase has to have the text's tone marks.

**Test.** `tests/search/test_phrase_rules.py` and `tests/unit/embedding/phrase_text_test.cpp`. `required_terms_test.cpp` checks on random texts that
the postings rule out no match.

## The count that differed by 8 (bug 2.22)

A count of `and` over 800,000 passages had once differed from a regular expression by 8. Among the 73,667 passages of CUAD and MAUD, exactly one
changes its result when soft hyphens join words: a table of contents that has one between `Information` and `and`. That rate would give 11 in
800,000, so the documented rule is the likely explanation. The run of 800,000 was not repeated.
