# Bug 11.6: `GEN 12/2024` equaled `ENE 12/2024`

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** An `allow` of one matter showed the other, and a delete removed both. So it was with `SAT 2024-01-01` and `SUN
2024-01-01`.

**Cause.** The fix of bug 8.6 took any space as proof of a date.

**Fix.** A month's name of up to four letters that is not the usual English one makes a certain date only between the day and the year,
where the other six languages write it. An English weekday counts only if the date falls on it. `12 gen 2024` stays a date, since that is
how Italian writes it.

**Cost.** Equality with a day misses `Okt 1, 2024`, and a date with a wrong weekday. A range still reads both.

**Test.** `test_a_code_before_a_space_is_no_month_or_weekday` in `tests/api/test_dates.py`.
