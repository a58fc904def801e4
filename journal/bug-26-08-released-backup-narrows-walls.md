# Bug 26.8: a backup of `183e2a3` restores narrower walls

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** The backup has a model of format 1 or 2. A restored key with `allow signed>=2020` saw none of its 20 passages, without a message.

**Cause.** `5c69bda` and `183e2a3` write equal backups, so `restore` chose the stricter rules.

**Partly fixed.** `--written-by` names the release. Without it, `restore` and `--verify-only` name each affected key.

**Open.** No default is right for both releases. The rules of `183e2a3` would widen a wall of `5c69bda`, and a refusal would break the documented
restore of that release's backups, which is correct today.

**Test.** `test_released_backup_with_an_old_model_keeps_its_walls` in `tests/backup/test_keys.py`, an expected failure without the flag.
