# Bug 25.5: oversized metadata with many names was refused slowly

**Found by** an independent tester of the clients (a model).

**How it showed.** With a `Date-Order` for one field, a line with 4,000 names of 15 KB of U+FDFA took 18 to 23 s to be refused.

**Cause.** Each name was checked and decomposed alone, and the total size only afterwards.

**Fix.** No further field is read once the limit is exceeded.

**Cost.** The message then gives a lower bound of the size.

**Test.** `test_fields_beyond_the_metadata_limit_are_not_read` in `tests/api/test_metadata_memory.py`.
