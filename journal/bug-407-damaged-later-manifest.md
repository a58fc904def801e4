# Bug 407: a damaged later manifest dropped its walls and revocations

**Found by** an independent tester (a model).

**How it showed.** `restore --backup EARLIER` succeeded without the walls and revocations of the latest backup, whose manifest was damaged.

**Cause.** A damaged entry has an empty manifest, which parsed as no keys.

**Fix.** The restore fails if a backup after the latest intact one is damaged, or lacks its start object, unless it has `--ignore-damaged-backups`. Damage before an intact later backup needs no
consent, because that one has all revocations and the present walls.

**Cost.** One more listing. A backup whose manifest is missing cannot be told from an unfinished one.

**Tests.** `test_earlier_backup_needs_consent_if_the_latest_is_damaged` in `tests/backup/test_restore_completion.py`, and `test_restore_takes_no_old_backup_from_an_incomplete_copy` in `tests/backup/test_damaged_storage.py`.
