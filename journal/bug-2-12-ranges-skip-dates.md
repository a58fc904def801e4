# Bug 2.12: ranges skipped dates, and an offset was dropped

**Found by** independent testers of the gateway and of the search path (models).

| How it showed | Cause | Fix |
|---|---|---|
| Years as bounds skipped `Mar-24`. | Text with a digit was an error only if no bound was a number. | It is one whenever the bounds may be dates, `20240301` included. |
| Days as bounds skipped `03.2024` and `20032024`. | Numbers below 10,000 and near 20 million counted as decided. | Every number that is no year and no day is an error. |
| They skipped the years `1799` and `3023`. | Only 1800 to 2199 were years. | Every four-digit number is. |
| `07:00 GMT +8` was read as UTC. | Any six bytes after a zone were dropped as its name. | An offset there is read. Other digits, or `PM`, make the value unreadable. |

Under bounds that are numbers too, failing on every number with the digits of a date would break `amount>=2000`: `"12.50"` and `"150125"`
are dates in some format. So a number has a weak or a strong resemblance, and a weak one counts only if the bounds look like dates:
two years from 1800 to 2199, or one that is no multiple of 50. So `signed<=2024` refuses `"240301"`, and so does `amount<=1999`. At first, a second
bound such as 9999 turned that off, and `{"gte": 2020, "lte": 9999}` skipped the date.

**Still open.** `{"gte": 2000}` over `"991231"` must match if the value is an amount, and must not if it is a day of 1999. The request and the
stored value are the same in both cases, so no rule answers both rightly, and a refusal would fail `amount>=2000` for every field with one
amount such as `"12.50"` or `150125`, against the promise that numbers compare exactly. `skip_unreadable` would then drop those amounts. Only a
declared type for the field could decide, which is a new feature. `test_a_round_year_bound_matches_no_earlier_date_of_six_digits` is expected to fail.

**Cost.** More ranges get a 400, such as four-digit bounds over the text `USD 500`. For amounts, a bound such as `1999.0` gives the former answer.

**Test.** `test_a_range_matches_the_readable_dates_in_it` and `test_a_range_skips_no_unreadable_date` in
`tests/api/test_value_properties.py`, `test_a_year_beside_a_distant_bound_skips_no_date_of_six_digits`, and `DateTest.compares_ordinary_amounts_with_four_digit_bounds`.

**Deletes and updates.** A change whose range has a round year as a bound needs confirmation if it matches a number with a weak resemblance. See
[42.3](bug-42-03-months-without-a-zero.md).
