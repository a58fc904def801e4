# Bug 907: a backup from before the first key failed on a later wall

**Found by** an independent tester (a model).

**How it showed.** The restore closed the new cluster and failed, and so did `--merge`.

**Cause.** The restore adds the latest backup's walls, which a cluster without credentials refuses. It created an admin key only for a backup with keys.

**Fix.** It also creates and prints one for walls, unless the cluster has sign-in.

**Cost.** None.

**Tests.** `test_backup_without_keys_gets_an_admin_key_for_a_later_wall` in `tests/backup/test_restore_completion.py`.
