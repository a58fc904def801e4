# Bug 48.2: the bound `12.2024` skipped `"Mar-19"`

**Found by** an independent tester of the clients (a model).

**How it showed.** `signed<12.2024` and `signed<202406` omitted `"Mar-19"` without an error, and a delete by `signed<122024` removed `"032025"`.

**Cause.** The fix of [46.1](bug-46-01-amount-ranges-refused.md) kept those of 42.3 and 42.4 only for a bound with a leading zero.

**Fix.** Text with a digit is undecided under all bounds, as [48.3](bug-48-03-range-skips-formatted-amounts.md) needs too. A string of a month and a year that is
no multiple of 50 has a strong resemblance to a date. JSON numbers compare as before.

**Cost.** A range with four-digit bounds gets a 400 for the string `"112024"`, as it does for `"202411"`.

**Test.** Four cases of `test_a_numeric_bound_deletes_no_date_of_another_year` in `tests/api/test_dates.py`.
