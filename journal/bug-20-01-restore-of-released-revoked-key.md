# Bug 20.1: a restore into an emptied cluster cannot finish

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A backup was restored into its own emptied cluster, in which an earlier release revoked a key with an `allow`. The restore
failed, and the cluster stayed closed.

**Cause.** `KeyTable::plan_value_rules` skips revoked keys, so the stored record has no value rules, while an export gives it some. The
imported record ranked above the stored one and counted as missing, but an import only revokes a known key. The gateway never saw its change,
and answered 503.

**Fix.** An import compares only what it can change: the name, the secret and the revocation. Giving revoked keys value rules too was rejected,
because any other difference in the rules would have had the same effect.

**Cost.** None.

**Test.** `test_restore_ignores_the_value_rules_of_a_known_revoked_key` in `tests/backup/test_keys.py`.
