# Bug 11.11: `--ignore-field` refused the output of `list`

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** With any `--ignore-field`, `load` refused a listed passage that held a kept `10/11/12`.

**Cause.** A reply is recognized by its fields, and some of them had been dropped by then.

**Fix.** The line is classified once, before any field is dropped.

**Test.** `test_load_stores_the_output_of_list_unchanged` in `tests/api/test_dates.py`.
