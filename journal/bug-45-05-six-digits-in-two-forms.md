# Bug 45.5: dates of six digits in two forms (open)

**Found by** an independent tester of the fixes for backups and ranges (a model).

**How it showed.** A delete by `signed<202406` removed the JSON number `102025`, and one by `signed<201806` removed `"190315"`.

**Cause.** Only a string could be a month followed by a year. And every number from 180000 to 219999 counts as having the form of such a bound.

**Failed attempt.** A JSON number like `102025` got a weak resemblance. That refused ranges over amounts, so [46.1](bug-46-01-amount-ranges-refused.md) undid it.

**Still open.** `"190315"` has the same attributes as the JSON number 202403, which must compare. A list of all 4,800 months would tell those two apart, but not `"190305"`,
which is both a day of 2019 and May 1903. It was not built.

**Test.** `test_a_bound_like_an_amount_matches_no_later_date` is expected to fail.
