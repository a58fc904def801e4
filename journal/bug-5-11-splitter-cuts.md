# Bug 5.11: the splitter cuts rows and misses clauses (partly open)

It was a known issue, and **was reproduced by** an independent tester of the clients (a model). No text is lost.

| Text | Effect | Cause |
|---|---|---|
| A table from `pdftotext` without `-layout` | 2 of 60 rows are cut. | Each cell is a paragraph, and nothing marks the end of a row. |
| Clauses on one line that end with semicolons | Five clauses are one passage. | Inside a line, a clause starts only after the end of a sentence. |
| `3.2.2的期限…` at the start of a line in clause 3.2.1 | The reference starts a passage. | Its number continues the document's numbering. |

The script's further case, a phrase around a page footer, passes.

## Fix

After a semicolon, a number starts a clause if the line already has a clause of that depth, the number continues the numbering, and the item is
longer than a heading. A number before a particle such as `的` is a reference.

`load` recognizes a copy of a stored contract by the digests of its passages. The splitter therefore keeps the rules of `183e2a3` as an option,
and the copy check also looks up those passages. That costs a third split of each loaded file.

On the 350 CUAD contracts, 45 of 32,406 passages changed, and 62 were added. Each of 30 sampled new passages starts with a clause's or an item's number.

A run of short one-line paragraphs is a table if the types of its cells repeat every 2 to 8 cells, for at least four whole rows. A cell is text,
text with a digit, or a number, and one column must hold numbers. Two tables of 120 rows were printed by Chromium and converted by `pdftotext`. Each had 4 cut rows before, and none after.

## Still open

A table without a column of numbers, with empty cells, or with a title or page number that continues its pattern. The same 180 words are 60 rows of three cells or 90 rows of two, so no rule can tell
where a row ends. `pdftotext -layout` keeps the rows.

**Tests:** `tests/api/test_splitter_cuts.py`, with an expected failure for a table of words, and
`test_copy_is_recognized_in_the_passages_of_release_183e2a3` in `tests/cli/test_file_identity.py`.
