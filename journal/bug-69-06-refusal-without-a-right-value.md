# Bug 69.6: a refusal asked for a value that did not exist

**Found by** an independent tester of the fixes for loading (a model).

**How it showed.** A contract without `access` was renumbered onto a restricted path. It was refused until it got `--metadata access=VALUE`, which
cannot say "none".

**Cause.** The refusal of [62.1](bug-62-01-renumbered-file-keeps-other-values.md) was right, but neither its message nor the manual named the way out.

**Fix.** Both say to delete the replaced document first. Removing the field with `update` would expose the former contract until the load.

**Cost.** None.

**Test.** `test_contract_without_a_field_replaces_a_deleted_document` in `tests/cli/test_copies_in_one_load.py`.
