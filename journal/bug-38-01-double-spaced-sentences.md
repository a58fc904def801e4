# Bug 38.1: a double-spaced PDF was cut inside its sentences

**Found by** an independent tester of the clients and packages (a model).

**How it showed.** A passage ended between `a Change of` and `Control`, so `contains` missed the phrase. It missed 231 of 842 real sentences.

**Cause.** `pdftotext -layout` writes a blank line between double-spaced lines, and the splitter took each for a paragraph break.

**Fix.** A blank line after a full line with an unfinished sentence is no paragraph break, if two lines nearby are evidently wrapped before a blank line.
Those lines also say which width is full. The decision is local, so a contract may mix both spacings.

**Failed attempts.** Looking 20 lines around left 13 of 66 wrong cuts at a line height of 2.0, where only some lines get a blank line. 60 lines leave 3.
Leaving out the rows of tables left 119 of 325 in justified monospaced text, whose lines resemble rows. Including them leaves 5.

**Check.** 777 texts were split before and after the fixes of 38.1, 38.4, 38.5 and 38.6. The rules of `183e2a3` cut all of them as before.

| Texts | Cuts without closing punctuation, before | After |
|---|---|---|
| 300 real clauses in a PDF with Word's double spacing | 271 | 0 |
| 107 contracts and statutes, wrapped and double-spaced | 15,666 | 1,312 |
| The same, single-spaced | 1,534 | 1,512 |

531 texts with one line for each paragraph did not change. A sample of the remaining cuts showed mostly flattened tables, signature blocks and sentences
of over 2,000 bytes.

**Cost.** Such documents get other passages when they are loaded again. Near double-spaced text, a full line without a full stop no longer ends its paragraph.

**Test.** `test_double_spaced_sentence_stays_whole` in `tests/cli/test_converted_files.py`, and `test_double_spaced_chinese_sentence_stays_whole` in
`tests/api/test_splitter_cuts.py`. `test_reference_that_continues_the_numbering_starts_no_passage` there shows a cut that remains at any spacing, and is
expected to fail. Rejecting every number after `and` would merge the last item of a numbered list with the one before it.
