# Bug 409: a restore left its target closed for good

**Found by** an independent tester (a model).

**How it showed.** The filter met a value that it could not compare, a wall of the backup excluded the restoring key, or the target was splitting while the model had to change.

**Cause.** All three were noticed only after the target had closed, and no command could continue or end that restore.

**Fix.** The nodes check a filter against the whole backup before the target closes. A command with `--skip-unreadable` also resumes the restore without that flag, which has written only passages that
it writes too. The walls are installed after the passages, and a resumed restore that meets one against its key writes with a temporary key. If a split blocks the change of the model, the
command opens the still empty target with `POST /v1/restore/cancel`, waits, and begins again. That also covers a split that starts between a check and the closing.

**Cost.** A filtered restore reads the backup twice, and needs a gateway of this release.

**Tests.** `test_filter_is_checked_before_the_target_closes`, `test_wall_against_the_restoring_key_stops_no_attempt` and `test_restore_with_another_model_waits_for_a_split` in `tests/backup/test_restore_completion.py`.
