# Bug 35.2: the bound `20240301` matched `"2024.11"`

**Found by** an independent tester of the upgrade and the latest fixes (a model).

**How it showed.** A delete by `signed<20240301` removed the contract of November without an error, and a key with that `allow` read it.

**Cause.** A number that resembles a date counted as decided if the first instant of its year was in the range. That holds only for bounds that are years.

**Fix.** All of its year must be in the range. The same mistake was in two more places. A range with one year and one such day followed the rules for
years alone, so `{"gte": 2020, "lt": 20240301}` matched `"2025"`. It now follows both sets of rules. And a bound such as `2024-03-01` took the amount
`"1500.25"` for a year, which is now an error, as documented.

**Cost.** A number from 1000 to 9999 with a fraction has one more attribute in memory. A range of amounts with a bound that spells a day, such as
`20240301`, fails on more values, unless that bound has a decimal point.

**Test.** `test_a_range_answers_rightly_or_fails_for_a_numeric_date` in `tests/api/test_value_properties.py` compares all pairs of four forms of bounds with
the dates that the generator wrote. `test_a_numeric_bound_deletes_no_date_of_another_year` in `tests/api/test_dates.py` has the three cases.

The first fix looked for exactly four digits before the point, so `"01500.25"` and `"2.02411e3"` still counted as years. Leading zeros are now skipped, and
a number with an exponent is never a year. The second test has both spellings.
