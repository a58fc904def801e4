# Bug 2.15: a phrase count missed contracts at a hyphen, a footer or a passage boundary

**Found by** independent testers of the clients and of the gateway (models).

**How it showed.** `change of control` was not counted if `pdftotext` had left `con-` at the end of a line, if a page's footer stood between
two of the words, or if the splitter had cut the sentence there.

**Cause.** A phrase was a plain substring of one passage's words.

**Fix.** The matcher finds the gaps that a phrase may skip: a line break after a hyphen, and a margin with a page number inside a sentence. Each gap
is optional, since `third-` and `party` are two words while `con-` and `trol` are one. A Shift-And automaton tries all combinations in one pass.
Stored texts are unchanged, so this also holds for contracts that are already loaded.

The postings needed more than the word's own term. The tokenizer joins the two parts only across a short indentation, and gives `change-of-con-`
and `trol` no term for `control`. Vectors may not change. A candidate therefore needs the term of some first part and of some last part of the
word, where the whole word is both, and parts that are stop words are passed over.

**Cost.** More candidates, and only the four rarest words of a request select them. A text with a gap that lacks the plain phrase is passed over
twice. A number that stands alone between blank lines after an unfinished sentence counts as a page number, even if it is a table's cell.

**Partly undone.** The rule for margins also skipped words of the contract ([bug 15.1](bug-15-01-phrase-skipped-contract-words.md)). Only a page
label such as `Page 3 of 12` is still skipped, and a bare number is not.

**Still open.**

- **A phrase across two passages.** This needs a sentence that is too long for one passage. Three designs were worked through, and none was built.
  Overlapping passages would repeat text in document reads and counts. A hidden copy of the neighbor's last words would go stale after a put, and
  survive the neighbor's erasure or wall. A join at the gateway needs a new request between shards, a consistent read of both passages, and a rule
  for which of them is the hit, which is a new feature.
  Better cuts cannot help, since a passage has at most 2,000 bytes and any two adjacent words are a phrase.
  Storing the margins beside the text does not change this: they are offsets, whereas the neighbor's words are content.
- **A margin that only one page has.** Running margins are skipped: see [bug 15.2](bug-15-02-phrase-misses-numbered-margin.md). For the rest, no
  rule is right. Take `change of`, a blank line, `7`, a form feed and `control`, and then `within`, a blank line, `7`, a form feed and `days`. The
  layouts are equal, yet the first must match without its number and the second must not. `Confidential` and `NOT` are such a pair too. Only the
  meaning of the words differs. Guessing was tried, and was bug 15.1.

  Refusing a request that depends on such a line was considered. It would refuse `within days` for the second text, which is now answered
  rightly. One such passage would also fail every count of that phrase over the whole collection, and no option exists to decide it.

**Test.** `tests/search/test_phrase_rules.py`, with an expected failure for each open part, and `tests/unit/embedding/phrase_text_test.cpp`.
