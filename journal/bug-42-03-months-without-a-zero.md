# Bug 42.3: the bound `6.2024` deleted `"3.2025"` (partly open)

**Found by** an independent tester of the fixes for recovery and ranges (a model).

**How it showed.** Deletes and walls with the bounds `6.2024`, `062024`, `2024.6` and `150624` matched later dates.

**Cause.** The fix of [38.2](bug-38-02-numeric-date-bound.md) knew only months of two digits, and six digits only with the year first.

**Fix.** The first two now spell months.

**Still open.** `2024.6` and `150624` are ordinary amounts, and so are the stored values `"2024.3"` and `"130325"`. The same request and value need opposite answers as
amounts and as dates, as in [2.12](bug-2-12-ranges-skip-dates.md).

**Cost.** `rate<1.2024` gets a 400 if `"1.1950"` is stored, until the bound is `"1.20240"`.

**Test.** `test_a_numeric_bound_deletes_no_date_of_another_year` in `tests/api/test_dates.py`. `test_a_bound_like_an_amount_matches_no_later_date` is expected to fail.

**Deletes and updates.** A search cannot ask what its bound means, but a change can. The check for likely mistakes now refuses a bound that is a number and spells a month or a day, until the
request is confirmed. That costs such a change over amounts a second request. `test_a_change_by_a_bound_like_an_amount_needs_confirmation` failed without the check, and
`test_a_delete_by_an_ordinary_range_needs_no_confirmation` shows which bounds pass.

**Months without a century.** Every price below 13 has the form `10.24`, so the bound alone is no reason to ask. A leading zero is one, because amounts have none. A change now needs
confirmation if the bound has one, as `06.24` does, or if any visible passage has a value such as `"03.25"` in that field. Looking only at the matches would miss `>=10.24`, which matches
`"11.23"` and no month with a zero. It costs one more selection for such a bound. Three cases of the first test above, and one of
`test_the_stored_numbers_decide_whether_a_lower_bound_needs_confirmation`, failed before.

`<10.24` over a field with only values such as 3.25 still runs at once. The request and the stored values are those of an ordinary delete by price, so a check could only ask for both or for neither.
