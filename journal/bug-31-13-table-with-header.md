# Bug 31.13: a header or a total hid the rows of a table

**Found by** an independent tester of the text fixes (a model). No release had the bug.

**How it showed.** A table whose first and last columns are text was cut inside rows if it had a header row or a total.

**Cause.** The repeating pattern extended into those cells, so it began or ended inside a row.

**Fix.** A total ends the cells. If one row precedes whole rows, it is the header.

**Cost.** None. A title or page number that continues the pattern still hides the rows, which is part of [bug 5.11](bug-5-11-splitter-cuts.md).

**Test.** `test_table_with_a_header_and_a_total_is_cut_between_rows` in `tests/api/test_splitter_cuts.py`.
