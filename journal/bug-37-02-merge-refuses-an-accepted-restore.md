# Bug 37.2: `--merge` refused a restore that its first run had accepted

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An emptied cluster had a key with value rules 2, and the backup had it with rules 3. The restore began, and was interrupted.
Every `--merge` was then refused, and the cluster stayed closed.

**Cause.** That of bug 37.1: only `--merge` compared the rules.

**Fix.** The first run refuses, and the cluster stays open.

**Cost.** Such a backup needs a new cluster.

**Test.** `test_restore_checks_value_rules_alike_with_and_without_merge` in `tests/backup/test_keys.py`, which failed before the fix.
