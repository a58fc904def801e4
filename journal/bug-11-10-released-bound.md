# Bug 11.10: a released key's bound no longer parsed

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** A key with `signed>=2024-03-01 14:00-15:00` got a 400 for each search after the upgrade, and a restore dropped it.

**Cause.** A released wall's bound had to parse under the current rules too, which read no offset west of 12 hours. The import of keys used
only those rules.

**Fix.** If the current rules cannot read a released wall's bound, it has the meaning that version 3 gave it. An imported key is validated
under its own rules.

**Test.** `test_released_key_keeps_a_bound_that_only_its_release_reads` in `tests/backup/test_keys.py`.
