# Bug 52.3: a delete by `signed>=2020` removed the JSON number 991231 (partly open)

**Found by** an independent tester of searches and access control (a model).

**How it showed.** The delete asked for no confirmation, although it did for the string `"991231"`.

**Cause.** A JSON number of six digits has no resemblance to a day, so that amounts compare exactly.

**Fix.** A change with a year bound that is no multiple of 50 needs confirmation if it matches any number of six digits.

A round year at first did not ask, because `amount>=2000` is an ordinary delete of amounts. It now asks if a match can be a day: its middle two digits
are a month, or its first two are a month and the middle ones a day. That holds for 13% of the six-digit numbers, and not for 125000 or 250000.

**Still open.** A search, a count and a wall cannot ask, and compare the number as an amount, as in [2.12](bug-2-12-ranges-skip-dates.md).

**Cost.** One more selection for a change with a year bound. `amount>=2000` over 150125 needs confirmation.

**Test.** Four cases of `test_a_change_by_a_bound_like_an_amount_needs_confirmation` in `tests/api/test_dates.py`.
`test_a_round_year_bound_matches_no_earlier_date_of_six_digits` is expected to fail.
