# Bug 403: a backup succeeded and verified, but could not be restored

**Found by** an independent tester (a model).

**How it showed.** A key from 0.1.0 with an empty list in `deny` made each repository backup unrestorable. So did a field that was undeclared, given an unfit value and declared again during the backup.

**Cause.** The import applied the rules for new keys to stored ones, and no verification parsed the keys. The backup compared only the declarations at its start and its end.

**Fix.** The check for empty lists concerns only new keys. A backup fails if a restore would refuse one of its keys, both verifications run the restore's checks of keys, walls and schema, and
`--skip-invalid` works with a repository. When the cluster refuses a passage, `restore` searches the backup for the declarations that do not fit, removes and names them, and continues.

Comparing the schema's versions in the backup was rejected unbuilt: it does not help existing backups, and the version does not say which field has changed.

**Cost.** Only a restore that meets a refusal reads the backup again, on the command's machine. A verification does not name the declarations that a restore will leave out. A declaration cannot
be removed while a wall compares its field by type, so a target that 0.3.0 has left with such a wall needs that wall deleted first.

**Tests.** `test_key_with_an_empty_deny_list_of_release_0_1_0_is_restored` and `test_declaration_that_was_removed_and_repeated_during_the_backup_is_left_out` in `tests/backup/test_restore_completion.py`.
