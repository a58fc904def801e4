# Bug 46.1: ranges over ordinary amounts were refused

**Found by** the comparison of costs with `183e2a3`, and by a seeded property test of the filter index.

**How it showed.** At any rate, 0.2% of the benchmark's searches had no full answer, so its capacity fell from about 11,000 searches/s to 790.

**Cause.** About one in a hundred six-digit numbers spells a month. After [38.2](bug-38-02-numeric-date-bound.md) and [45.4](bug-45-04-round-bound-overrides-a-month.md),
one such bound made JSON numbers such as 2000 or 200005 undecided.

**Fix.** Under a bound that can be an amount, only a string that spells a date with its century is undecided. A bound with a leading zero is no amount, and keeps the wider
rule. That undoes the fix of [45.5](bug-45-05-six-digits-in-two-forms.md), and that of 38.2 for stored years and JSON numbers, because numbers must compare exactly.

**Cost.** Those cases are open again, as part of [42.3](bug-42-03-months-without-a-zero.md).

**Test.** `FilterIndexTest.random_filters_give_the_hits_of_the_reference`, unchanged, and two cases of `test_a_numeric_bound_compares_amounts_and_dates_of_its_own_format`.
Four cases of 38.2 and 45.5 left their test, and `test_a_bound_like_an_amount_matches_no_later_date`, which is expected to fail, has their kinds.
