# Bug 8.5: a date order did not apply to filters

**Found by** an independent tester of the clients (a model).

**How it showed.** One client with `signed=dmy` wrote `01/03/2024`, and then deleted with `signed none_of 01/03/2024`. That deleted the
passage.

**Cause.** The write stored `2024-03-01`, while the operand stayed text.

**Fix.** Under a date order, an equality also matches what a write would store for its operand. The command line's `delete` sends no order,
so the guard of a delete or update also counts every date to which an order can convert the operand as another spelling. Refusing every
ambiguous operand was no option, because it may be a kept matter number.

**Cost.** Such a delete needs the other spelling listed, or `confirm`.

**Test.** `test_a_date_order_applies_to_the_equalities_of_a_filter` and
`test_a_delete_is_refused_if_an_excluded_date_may_be_stored_otherwise` in `tests/api/test_dates.py`.
