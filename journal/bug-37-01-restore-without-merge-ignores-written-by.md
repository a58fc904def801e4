# Bug 37.1: a restore without `--merge` ignored `--written-by`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An operator interrupted a restore, or emptied the restored cluster, and repeated the command with `--written-by 183e2a3` but
without `--merge`. It exited with 0, and a key saw none of its 20 passages.

**Cause.** The fix of bug 35.1 compared the installed value rules only with `--merge`. An import changes no known key in any run.

**Fix.** Every run compares them, before it closes the cluster.

**Cost.** A backup by `183e2a3` with a model of format 1 or 2 now needs `--written-by` in its own upgraded cluster too. Skipping the comparison
when the flag is absent was rejected: a run that was interrupted between two batches of keys would give the later ones other rules.

**Test.** `test_restore_checks_value_rules_alike_with_and_without_merge` in `tests/backup/test_keys.py`, which failed before the fix.
