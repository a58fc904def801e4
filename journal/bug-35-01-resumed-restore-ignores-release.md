# Bug 35.1: a resumed restore ignored `--written-by`

**Found by** an independent tester of the fixes of keys, backups and phrases (a model).

**How it showed.** An operator read the message of bug 26.8, interrupted the restore, and resumed it with the flag. It exited with 0 and without
that message, but the installed keys kept the stricter rules.

**Cause.** An import changes no known key.

**Fix.** `--merge` refuses if a key is installed with other rules. Replacing the rules was rejected, because they can only rise in a key table,
and the mistake can go either way.

**Test.** `test_resumed_restore_refuses_other_value_rules` in `tests/backup/test_keys.py`, which failed before the fix.
