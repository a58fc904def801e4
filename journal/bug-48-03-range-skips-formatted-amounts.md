# Bug 48.3: a range omitted `"$1,500,000"`

**Found by** an independent tester of the clients (a model). `183e2a3` has the bug too.

**How it showed.** `amount>=100000` counted none of five formatted amounts, without an error. `amount>=5000` got a 400.

**Cause.** Text with a digit was undecided only if the bounds could be dates.

**Fix.** It is always undecided, and the error names amounts too. Reading such values was rejected, because `1.500` has two meanings.

**Cost.** A numeric range over a field that also holds text with a digit gets a 400, until the value is corrected or `skip_unreadable` is set.

**Test.** `test_a_range_skips_no_formatted_amount` in `tests/api/test_dates.py`. One case of `DateTest` expected the omission, and now expects the error.
