# Bug 25.8: a bound before March matched `"2024.11"`

**Found by** an independent tester of the clients (a model).

**How it showed.** A key with `--allow 'signed<2024-03-01'` saw the passage, and a delete with that bound and `skip_unreadable` removed it.

**Cause.** A bound that is a day accepts stored years as an interval of numbers, which has fractions too. The exclusion of numbers that resemble
dates applied only to bounds that are numbers.

**Fix.** It applies to these bounds too.

**Cost.** Such a wall or range also leaves out `"2020.11"`, which had matched rightly by chance.

**Test.** `test_a_numeric_bound_deletes_no_date_of_another_year` in `tests/api/test_dates.py`.
