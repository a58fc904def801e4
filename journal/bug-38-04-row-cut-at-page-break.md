# Bug 38.4: a sentence in a table was cut at a page break

**Found by** an independent tester of the clients and packages (a model).

**How it showed.** In a table of definitions, `contains` missed 75 of 842 sentences.

**Cause.** A page break always ended a row, and the rule that keeps a sentence whole applied only outside tables.

**Fix.** It also applies after a row whose sentence is unfinished. Indentation is not used, because `pdftotext` chooses it anew for each page.
In the tester's layout, the cuts inside sentences fell from 80 to 0. [Bug 38.1](bug-38-01-double-spaced-sentences.md) describes the comparison.

**Cost.** A table that ends its page without a full stop shares a passage with the next paragraph, unless that is a clause or a heading. A row can
still be cut at a page break after a full stop or a semicolon.

**Test.** `test_table_row_stays_whole_at_a_page_break` in `tests/cli/test_converted_files.py`.
`test_row_stays_whole_if_its_page_ends_with_a_sentence` in `tests/api/test_splitter_cuts.py` is expected to fail.
