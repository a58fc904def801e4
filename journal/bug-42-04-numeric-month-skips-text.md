# Bug 42.4: the bound `06.2024` skipped `"Mar-19"`

**Found by** an independent tester of the fixes for recovery and ranges (a model).

**How it showed.** A count omitted `"03/19"` and `"Mar-19"` without an error.

**Cause.** Text with a digit was undecided only under bounds that the date parser reads.

**Fix.** It is also undecided if all bounds spell dates.

**Cost.** More such ranges get a 400.

**Test.** `test_a_numeric_bound_deletes_no_date_of_another_year` in `tests/api/test_dates.py`.
