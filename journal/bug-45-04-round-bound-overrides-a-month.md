# Bug 45.4: the bound `12.2050` turned a range of months into amounts

**Found by** an independent tester of the fixes for backups and ranges (a model).

**How it showed.** A delete by `{"gte": "01.2024", "lte": "12.2050"}` removed `"03.2019"`, and such a wall showed it.

**Cause.** The fix of [42.5](bug-42-05-amount-tiers-read-as-months.md) took every month of a round year for an amount, and a range counted as one of dates only if all its
bounds did.

**Fix.** One bound that spells a date suffices. Two digits for the month, a point and a round year spell a date again.

**Cost.** More ranges get a 400.

**Test.** Three cases of `test_a_numeric_bound_deletes_no_date_of_another_year` in `tests/api/test_dates.py`.
