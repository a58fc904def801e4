# Bug 11.4: a date order merged matter numbers with a code

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** `--date-order dmy` stored both `SAT-01-03-2024` and `SUN-01-03-2024` as `2024-03-01`. It merged `12-GEN-2024` and
`12-ENE-2024` too.

**Cause.** The fix of bug 8.7 made a write skip a weekday, and only filters had the test of bug 8.6 for a code.

**Fix.** Writes use the same test. An order without a field name refuses such a value, as it refuses `10/11/12`, and also a weekday that the
date does not have. Storing the value unchanged was rejected, because loads that convert `1-Okt-24` would silently stop doing so.

**Cost.** These values need `FIELD=ORDER` or `FIELD=keep`.

**Test.** `test_an_order_without_a_field_refuses_a_possible_code` in `tests/api/test_dates.py`.
