# Bug 5.11: the splitter cuts rows and misses clauses (open)

It was a known issue, and **was reproduced by** an independent tester of the clients (a model). No text is lost.

| Text | Effect | Cause |
|---|---|---|
| A table from `pdftotext` without `-layout` | 2 of 60 rows are cut. | Each cell is a paragraph, and nothing marks the end of a row. |
| Clauses on one line that end with semicolons | Five clauses are one passage. | Inside a line, a clause starts only after the end of a sentence. |
| `3.2.2的期限…` at the start of a line in clause 3.2.1 | The reference starts a passage. | Its number continues the document's numbering. |

The script's further case, a phrase around a page footer, passes.

## Why it is open

No fix was built. The first text does not say which cells form a row. The other two need only small rules, in `add_inner_boundaries` and
`parse_numbered_clause`. But `load` recognizes a copy of a stored contract by the digests of its passages. With other cuts, it could miss the
copy of a contract that release 183e2a3 has stored, and store it outside that contract's wall. A fix must therefore also search for the
passages of that release, as `released_splitter.cpp` does for 5c69bda.

**Tests:** `tests/api/test_splitter_cuts.py` has an expected failure for each row.
