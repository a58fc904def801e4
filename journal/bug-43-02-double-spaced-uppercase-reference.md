# Bug 43.2: a double-spaced uppercase clause was cut before a cross-reference

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** A passage ended between `SET FORTH ON` and `EXHIBIT C`, so `contains` missed the phrase. It missed 4 of 423 real sentences.

**Cause.** The fix of [bug 38.1](bug-38-01-double-spaced-sentences.md) joined a line that resembles a clause's start only after a comma, a lowercase word
or a word such as `UNDER`. Uppercase text has no lowercase words.

**Fix.** An uppercase line is also joined to a full uppercase line without closing punctuation. The numbering then decides, as in single-spaced text.

**Check.** 959 texts were split before and after. The rules of `183e2a3` cut all of them as before.

| Texts | Change |
|---|---|
| 91 contracts in uppercase, double-spaced | Cuts without closing punctuation fell from 1,439 to 1,186. |
| The same, single-spaced | 3 cuts were removed, and 1 was added. |
| The 777 texts of bug 38.1 | 7 cuts were removed: 4 in tables of contents, 1 in a sentence, and 2 between clauses. |

**Cost.** After a full uppercase line without closing punctuation, an uppercase heading starts a passage only if it continues the numbering.
Two clauses then share a passage. A sample showed this mostly in flattened tables of contents.

**Test.** `test_double_spaced_uppercase_clause_stays_whole_before_a_reference` in `tests/cli/test_converted_files.py`.
