# Bug 42.1: a year beside the bound `2024.06` was compared as a number

**Found by** an independent tester of the fixes for recovery and ranges (a model).

**How it showed.** A delete by `signed>2020` and `signed<2024.06` removed `"2020.03"`, and such a wall showed it.

**Cause.** The fix of [38.2](bug-38-02-numeric-date-bound.md) took both bounds for one form. But as a number, 2020.03 is above its own year.

**Fix.** Beside a bound of another form, a year makes no value comparable.

**Cost.** Such a range also gets a 400 for stored years.

**Test.** `test_a_numeric_bound_deletes_no_date_of_another_year` in `tests/api/test_dates.py`.
