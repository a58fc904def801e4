# Bug 42.2: the JSON number `10.2020` is no month (open)

**Found by** an independent tester of the fixes for recovery and ranges (a model).

**How it shows.** A delete by `{"lt": 10.2020}` or `{"lt": 2024.10}` removes `"03.2025"`.

**Cause.** These are the numbers 10.202 and 2024.1. Most JSON writers drop the zero before the request is sent.

**Why it is open.** The request equals one over amounts. Reading every bound such as 10.2 as a month would refuse ordinary ranges, against the promise that numbers
compare exactly. Only a declared type for the field could decide, as in [2.12](bug-2-12-ranges-skip-dates.md).

**Test.** `test_a_bound_like_an_amount_matches_no_later_date` is expected to fail.
