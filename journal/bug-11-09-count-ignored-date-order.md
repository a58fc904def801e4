# Bug 11.9: a count ignored `Date-Order`

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** Under `Date-Order`, a count with the operand `01/03/2024` missed the passage that was written with that value.

**Cause.** The first fix of bug 8.5 did not apply the order to the filter of a count.

**Fix.** Commit `58d520c` had completed that fix after the tested commit.

**Test.** `test_a_date_order_applies_to_the_equalities_of_a_filter` in `tests/api/test_dates.py`.
