# Bug 58.5: an erasure told the operator to delete live files

**Found by** an independent tester of the fixes for damaged databases (a model).

**How it showed.** `texts` and `vectors` linked to one directory, or one below the other. The erasure waited, and named a live pack or
directory as foreign.

**Cause.** `check_no_foreign_copy` judged a directory by only one of its paths.

**Fix.** An entry belongs to the database if it does under any path of its directory, or if it is or contains the target of one of the
database's links.

**Cost.** None.

**Test.** `test_erases_if_texts_and_vectors_share_a_directory` in `tests/storage/test_erasure.py`.
