# Bug 38.2: the bound `06.2024` deleted a contract of 2025

**Found by** an independent tester of the clients and packages (a model).

**How it showed.** `delete --filter 'signed<06.2024'` removed `"03.2025"` and kept `"11.2019"`, without an error. The bounds `15062024` and `202406` did
the same, and `20240601` removed the JSON number `202503`.

**Cause.** A bound that the date parser does not read was only a number, so the range reported no numeric value. And only a string could be a month of six digits.

**Fix.** If every bound spells a date, a value that may be a date is undecided. The exception is a value in the bounds' own form with the year first, such as
`202503` under `202406`, whose order is the same either way. A JSON number of six digits now has a weak resemblance, as the manual said.

**Rejected.** Refusing such a bound would break `period<202406` over months of that form, which is right today, and `price<1999.05` over any prices.

**Cost.** `amount>=200001` gets a 400 if an amount such as 2000 is stored, until it is written `200001.0`. An `allow` with such a bound can only hide more.

**Test.** Eleven cases of `test_a_numeric_bound_deletes_no_date_of_another_year`, and `test_a_numeric_bound_compares_amounts_and_dates_of_its_own_format`, in
`tests/api/test_dates.py`.

Bugs 42.1 to 42.5, 45.4 and [46.1](bug-46-01-amount-ranges-refused.md) changed this rule. The last reopened stored years under a bound such as `202406`.
