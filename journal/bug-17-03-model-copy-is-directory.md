# Bug 17.3: an `--active-model-copy` that names a directory keeps retired models

**Found by** an independent tester of the fix of bug 4.6 (a model).

**How it shows.** The controller starts. After an upgrade it logs "cannot delete a retired model: ... Is a directory" every second, and keeps the
retired model. An erasure waits for that deletion, as in bug 4.6.

**Cause.** `check_model_copy_path` checks only the parent directory.

**Fix.** The controller refuses to start if the path exists and is not a regular file.

**Test.** `test_accepted_model_copy_path_allows_deletion` in `test_model_copy.py`.
