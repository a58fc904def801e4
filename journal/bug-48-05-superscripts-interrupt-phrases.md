# Bug 48.5: Word's ordinals and footnote marks interrupted phrases

**Found by** an independent tester of the clients (a model).

**How it showed.** `contains` missed `1st day` and `Material Adverse Effect` in a converted Word file.

**Cause.** pandoc writes `1^(st)` and `Adverse[1] Effect`.

**Fix.** The documented command has a Lua filter. It writes a superscript of two or more ASCII letters as plain text, and moves footnote marks to
the end of their paragraph. A `sed` rule was rejected, because it cannot tell a mark from a literal `[1]`.

**Cost.** Word files have to be converted and loaded again. A footnote no longer shows to which word of its paragraph it belongs.

**Still open.** `pdftotext` writes `Control1`, exactly as for a word that ends with a digit, so its text does not show the mark. Matching it would
break the promise of whole words. `test_phrase_is_found_before_a_footnote_mark_in_a_pdf` is expected to fail.

**Failed attempt.** The matcher got a second reading, without one or two digits that end a word after three lowercase letters. `change of control`
matched `Change of Control1`, and `Exhibit A` did not match `Exhibit A1`. It was not kept, for two reasons:

- Under a seeded model of format 3, the passage was no candidate, because its postings lack `control`. It would satisfy neither `contains` nor `excludes`,
  and a model's terms must not change.
- 31,800 CUAD passages have 40 such words. These include `Covid19`, `Raid5`, `Home2` and `frequency2`, which are whole words.

For a PDF with a raised `1`, both `-layout` and `-raw` write the same line as for the word `Control1`. `pdftotext -bbox` does separate the mark,
but gives only the positions of words. Using it takes a converter of our own, which was not built.

**Test.** `test_word_ordinals_and_footnotes_interrupt_no_phrase` in `tests/cli/test_converted_files.py`, which failed before.
