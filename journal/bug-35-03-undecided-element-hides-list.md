# Bug 35.3: one undecided element hid a list that matches

**Found by** an independent tester of the upgrade and the latest fixes (a model).

**How it showed.** `["2023-05-01", "2023.11"]` did not match `signed>=2020-01-01` in a key's `allow` or with `skip_unreadable`. `183e2a3` matched it.

**Cause.** A number that may be a date outside the range was removed by an exclusion, which applies to the whole passage. The fix of
[bug 25.8](bug-25-08-day-bound-matches-later-month.md) extended that to bounds that are days. Years and days such as `20240301` had the same fault.

**Fix.** That exclusion is now a condition of its own, with the range's accepted attributes as `exempting_intervals`. A row that it hits is decoded, and stays if
another element is in the range.

**Rejected.** An attribute for every number that is no date would double the attributes of all amounts. A separate type for the other numbers would double the
intervals of each equality, and separate equal values in groups.

**Cost.** The scan of cells does not use bins for this condition.

**Two spellings of one number.** In `[3.2024, "3.2024"]`, both elements counted as undecided, although only the string is. The attribute of a resemblance held only
the number's value. It now holds the element's whole number attribute, which costs a byte, and the spelling for a string such as `"12.50"`. A day of eight digits
now excludes either JSON numbers or strings.

**Still open.** `[202403, 202403.0]` has the same attributes as `[202403]`, so no condition can tell them apart. That needs one of the rejected designs. The
attribute of the day `"20240301"` has no spelling, so it also excludes `"2.0240301e7"`.

**Test.** `test_a_list_matches_a_range_if_one_element_does` in `tests/api/test_value_properties.py`, for lists, counts, searches and walls.
`test_a_list_with_two_spellings_of_one_number_matches_a_range` and `test_two_spellings_in_a_list_match_a_range_if_one_does` in
`tests/api/test_dates.py` failed before the second fix. Two cases of the latter are expected to fail.
