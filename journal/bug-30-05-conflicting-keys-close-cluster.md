# Bug 30.5: a restore whose keys could never be installed closed the cluster

**Found by** a reader of the code (a model), and reproduced on real processes by its fixer (a model).

**How it showed.** The target had a secret of the backup under another name. `restore` began, failed with a 409, and left a cluster that served
nothing. Names and secrets are never forgotten, so no `--merge` could finish it.

**Cause.** The keys were first checked after the restore had begun.

**Fix.** The command fetches the target's keys, and plans the import with the controller's own code before it begins. That also refuses a backup
that would leave no admin key, or that revokes the command's own key, which an independent tester (a model) noticed.
After a transient failure the cluster stays closed on purpose, until `--merge` has finished the restore.

**Cost.** One more request.

**Tests.** `test_restore_of_conflicting_keys_leaves_the_cluster_open` and
`test_restore_that_would_revoke_its_own_key_leaves_the_cluster_open` in `tests/backup/test_keys.py`.
