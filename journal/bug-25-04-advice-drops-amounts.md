# Bug 25.4: the advice for a refused range dropped matching amounts

**Found by** an independent tester of the clients (a model).

**How it showed.** `price<1999` got a 400 for `"10.50"`, which may be October 2050. With `skip_unreadable`, as the message advised, the count
lacked that price.

**Cause.** Since [bug 11.3](bug-11-03-year-bound-matched-other-years.md), that option leaves out such values even if they are inside the range.

**Fix.** The message advises a bound with a decimal point. `1999.0` is no year, so the range compares only numbers. The command line can send it too.

**Cost.** The refusal stays, although `183e2a3` answered. Without it, `signed<1999` would delete a contract of `"03.24"`.

**Test.** `test_the_advice_for_a_refused_range_of_amounts_gives_all_matches` in `tests/api/test_dates.py`.
