# Bug 11.1: `--any-spelling` deleted an excluded date

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** A delete with `signed!=2024-03-31` was refused because of `31.03.2024`, and the message advised `--any-spelling`. With
that flag, the passage was deleted.

**Cause.** The fix of bug 2.6 narrowed `none_of_folded`, and the guard still assumed that a folded operator misses no spelling. The unit
test that covered this had been moved from the client's operator to a wall.

**Fix.** The guard checks the folded operators as it checks the exact ones, and advises `--any-spelling` only if that matches every value
that it names. Widening `none_of_folded` again was rejected: it would no longer be the complement of `any_of_folded`, and a search would
leave out the matter `2024-061`.

**Cost.** One more listing for each folded condition of a delete or update. With `confirm`, the filter applies as written.

**Test.** `test_any_spelling_is_neither_advised_nor_enough_for_another_date_format` in `tests/api/test_dates.py`.
