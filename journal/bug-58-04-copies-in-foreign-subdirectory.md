# Bug 58.4: an erasure overlooked copies in `lost/` and `.rsync-partial/`

**Found by** an independent tester of the fixes for damaged databases (a model).

**How it showed.** `erase --wait` succeeded, and `database/lost/000004.log` kept a deleted ID.

**Cause.** `check_no_foreign_copy` tested only the name of a foreign directory.

**Fix.** It also tests the names of that directory's entries. It follows no foreign link and goes no deeper, because a read-only `.snapshot`
would block every erasure.

**Cost.** Such a copy blocks erasures until the operator moves it.

**Test.** `test_erasure_waits_for_a_foreign_file_and_keeps_it` in `tests/storage/test_erasure.py`.
