# Bug 42.5: the bound `200001` counted as a month

**Found by** an independent tester of the fixes for recovery and ranges (a model).

**How it showed.** After the fix of [38.2](bug-38-02-numeric-date-bound.md), a key with `allow amount>=200001` no longer saw the amount 20000000. The error for
`amount>=2000.01` advised a decimal point, which the bound had.

**Cause.** Tiers of amounts start just above round numbers, and these spell January 2000.

**Fix.** A month whose year is a multiple of 50 is an amount, like such a year alone, unless it starts with a zero. The error also advises another zero.

**Cost.** `200006` is compared as an amount, which belongs to the open part of [42.3](bug-42-03-months-without-a-zero.md).

**Test.** `test_a_numeric_bound_compares_amounts_and_dates_of_its_own_format` in `tests/api/test_dates.py`.
