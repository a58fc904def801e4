# Bug 11.3: a year as a bound matched dates of other years

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** `delete --filter 'signed<2020'` deleted `"03.2024"`, and `signed>=2025` deleted `"20032024"`. An `allow` with such a
bound showed them.

**Cause.** A range reported a number that resembles a date only if it lay outside the numeric bounds. Inside, it matched as a number.

**Fix.** Such a value is undecided inside the range too, unless its year is evidently in it, or the range covers all years from 1800 to
2199. The same holds for a stored year under a bound such as `20200101`. A wall and `skip_unreadable` exclude these values. `"202403"`
counts as a strong resemblance.

`"240301"` and the JSON number `20032024` are undecided under a single year bound too, unless it is a round number such as 2000. See
[bug 2.12](bug-2-12-ranges-skip-dates.md) for that open part. A wall can only hide more by this rule.

**Cost.** More ranges get a 400, such as `signed>=2020` over `"20032024"`, which matched by luck. A wall or `skip_unreadable` leaves out a
passage with such a value even if another element of its list matches.

**Test.** `test_a_numeric_bound_deletes_no_date_of_another_year` and `test_a_wall_with_a_year_bound_shows_no_date_of_another_year` in
`tests/api/test_dates.py`.
