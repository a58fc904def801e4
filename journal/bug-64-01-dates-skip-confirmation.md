# Bug 64.1: deletes of dates that look like amounts still ran without confirmation (partly open)

**Found by** an independent tester of the fixes for phrases and filters (a model).

**How it showed.** `signed<10.24` deleted `"03.2025"`, and `signed>=2020` deleted the JSON numbers 50699 and 5061999, which are 5 June 1999.

**Cause.** The guard of [bug 52.3](bug-52-03-json-date-skips-confirmation.md) looked only for months without a century, and for numbers of six digits.

**Fix.** It also looks for months with a century. Under a year that is not round, it asks for every number of five to seven digits.

**Cost.** `amount>=2020` needs confirmation over such amounts. So do `rate<1.25` over 1.2015, `amount>=2000` over 150125.5, and `price<9.99` over the list
`["4.99", "10.50"]`. The tester reported these three as needless. They stay, because the index cannot tell them from dates, and a confirmation loses nothing.

**Still open.** `>=2000` over 50699, and `<10.24` over 3.25, are also everyday ranges over everyday amounts. Refusing such ranges was
[bug 46.1](bug-46-01-amount-ranges-refused.md). The finder's script still fails on the first.

**Tests.** Three cases of `test_a_change_by_a_bound_like_an_amount_needs_confirmation` failed before the fix.
`test_a_delete_of_a_date_without_its_leading_zero_needs_confirmation` is expected to fail.
