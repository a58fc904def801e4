# Bug 32.5: an `--active-model-copy` that was a symbolic link kept the retired model

**Found by** an independent tester of the fixes to recovery and the controller (a model).

**How it showed.** After an upgrade and `erase --wait`, the link had become a regular file, and its former target still held the retired model.

**Cause.** The copy is replaced by a rename, which does not follow a link.

**Fix.** The controller resolves the link when it starts, and refuses a broken one.

**Cost.** The target's directory has to be writable.

**Test.** `test_model_copy_replaces_the_target_of_a_link` in `tests/drift/test_model_copy.py`.
