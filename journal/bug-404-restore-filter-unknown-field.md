# Bug 404: `restore --filter` accepted a misspelled field

**Found by** an independent tester (a model).

**How it showed.** `--only-missing --filter clinet!=globex` revived an erased client, and `--filter clinet=acme` restored nothing. Both succeeded.

**Cause.** The route bound the filter, but did not check its undeclared fields.

**Fix.** The first step refuses a field that is neither declared nor present, in the backup or in a live cluster. The cluster alone cannot decide, because the delete that is being undone may have
removed the field's last value. So the nodes search the packs until one has the field.

**Cost.** The search is part of one request. For a field that the live cluster lacks, it can exceed the client's timeout of 120 s in a very large backup, and the command then fails.

**Tests.** `test_unknown_field_is_refused_unless_the_backup_has_it` in `tests/backup/test_only_missing_rules.py`, and `test_filter_is_checked_before_the_target_closes` in `tests/backup/test_restore_completion.py`.
