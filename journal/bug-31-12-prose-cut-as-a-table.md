# Bug 31.12: double-spaced prose was cut as a table

**Found by** an independent tester of the text fixes (a model). No release had the bug.

**How it showed.** Eight lines that alternately had a digit ended a passage inside their sentence, so a phrase was missed.

**Cause.** The table rule of [bug 5.11](bug-5-11-splitter-cuts.md) accepted any repeating pattern of cell types.

**Fix.** One column must hold numbers: cells of up to 24 bytes that have a digit and do not start with an ASCII letter.

**Cost.** A table whose only digits are in codes such as `A7` is not recognized.

**Test.** `test_double_spaced_sentence_is_no_table` in `tests/api/test_splitter_cuts.py`.
