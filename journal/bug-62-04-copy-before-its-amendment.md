# Bug 62.4: a copy whose name sorts before its original left its wall

**Found by** an independent tester of the clients (a model).

**How it showed.** The walled `lease.txt` got a new text, and had a copy beside it. `signed.txt` was refused, but `lease-signed.txt` was stored
without the wall's field.

**Cause.** A line is compared only with the lines before it, and `load` sent the files in the order of their names.

**Fix and cost.** `load` writes amendments before new documents: see [62.2](bug-62-02-copy-in-a-concurrent-request.md). If the copy is an amendment
too, the order still matters: see [62.6](bug-62-06-two-amendments-with-one-new-text.md).

**Test.** `test_copy_that_precedes_an_amendment_needs_its_fields` in `tests/cli/test_copies_in_one_load.py`.
