# Bug 981: an unfinished backup hid a missing start object

**Found by** an independent tester (a model).

**How it showed.** The latest complete backup lacked `started/ID`, and an unfinished one followed. `restore` took an older backup and succeeded, without the later walls and revocations.

**Cause.** The restore noticed only a manifest that follows all start objects.

**Fix.** It needs `--ignore-damaged-backups` if a complete or damaged manifest without a start object follows the latest complete backup. A prune removes a complete backup only if it keeps a
later one, so an interrupted prune causes no refusal.

**Cost.** One read for each such manifest. A writer that stores its manifest after `--abort-unfinished` has removed its backup also causes the refusal, until the next backup completes.

**Tests.** `test_unfinished_backup_does_not_hide_a_missing_start_object` in `tests/backup/test_restore_preconditions.py`.
