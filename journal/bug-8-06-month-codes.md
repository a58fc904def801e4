# Bug 8.6: `2024-GEN-01` and `2024-ENE-01` were one value

**Found by** an independent tester of the clients (a model).

**How it showed.** An `allow` of one matter showed the other, and a delete of one removed both.

**Cause.** Each code starts the name of January in some language, and a date with a month name counted as certain. A leading `SAT-` or
`SUN-` was dropped as a weekday in the same way.

**Fix.** A value without spaces or a time of day equals only the same text, unless its letters are a month's English name or its usual
abbreviation. `01-MAR-2024` is a common database format, and stays a date.

**Cost.** Equality with a day misses `01-GEN-2024`, as it misses `31.03.2024`. A range still reads it.

**Test.** `test_a_code_in_a_matter_number_is_no_month_or_weekday` in `tests/api/test_dates.py`.
