# Bug 52.3: a delete by `signed>=2020` removed the JSON number 991231 (partly open)

**Found by** an independent tester of searches and access control (a model).

**How it showed.** The delete asked for no confirmation, although it did for the string `"991231"`.

**Cause.** A JSON number of six digits has no resemblance to a day, so that amounts compare exactly.

**Fix.** A change with a year bound that is no multiple of 50 needs confirmation if it matches any number of six digits.

**Still open.** `amount>=2000` over 150125 is an ordinary delete of amounts, so a round year does not ask, as in [2.12](bug-2-12-ranges-skip-dates.md).

**Cost.** One more selection for a change with a year bound.

**Test.** A case of `test_a_change_by_a_bound_like_an_amount_needs_confirmation` in `tests/api/test_dates.py`.
`test_a_round_year_bound_matches_no_earlier_date_of_six_digits` is expected to fail.
