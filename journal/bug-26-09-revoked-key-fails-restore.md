# Bug 26.9: a revoked key made every restore fail

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `41f7d39` accepted an empty `deny`. Even after that key was revoked, no backup could be restored without `--skip-invalid`.

**Cause.** A key line's wall was validated whether or not the key was revoked, and a revoked key stays in the table.

**Fix.** A revoked key with an invalid wall is restored without it, so its name stays taken.

**Test.** `test_revoked_key_with_a_wall_that_only_its_release_accepts_is_restored` in `tests/backup/test_keys.py`, which failed before the fix.
