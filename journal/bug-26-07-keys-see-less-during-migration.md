# Bug 26.7: keys saw less for 45 s after an upgrade

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With 9,000 keys of an earlier release, a key got full answers with half of its passages. A backup in that time kept those rules.

**Cause.** A key without value rules was served and exported as version 1, and the controller stored the rules with one transaction a key.

**Fix.** Such a key and the export get a 503. A transaction takes 100 keys.

**Cost.** Keys with an `allow` are refused after an upgrade until a shard has a primary.

**Test.** `test_key_is_refused_until_a_primary_has_reported_its_release` in `tests/compatibility/test_released_walls.py`, which failed before the fix.
