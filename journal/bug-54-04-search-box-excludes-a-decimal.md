# Bug 54.4: the search box read a negative decimal as an exclusion

**Found by** an independent tester of the fixes for converted files (a model).

**How it showed.** `interest at LIBOR −0.25` and `clauses 4.1 –4.5` hid the passages with those numbers.

**Cause.** Since the fix of 48.4, a word after a typographic dash could have `.` or `/` before a digit.

**Fix.** Such punctuation belongs to the word only before a letter.

**Cost.** `–10.2` excludes nothing, so that case is removed from the test of 48.4. `-10.2` with a hyphen still excludes the number.

**Test.** Three cases of `test_reads_typographic_dashes_and_quotation_marks` in `tests/dashboard/test_dashboard_consistency.py`, which failed before.
