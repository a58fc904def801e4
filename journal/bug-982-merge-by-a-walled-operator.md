# Bug 982: `--merge` took a cluster for emptied if walls hid its passages

**Found by** an independent tester (a model).

**How it showed.** The restored walls hid all passages from the restoring key. The printed `--merge --revive-keys` then failed with "the cluster has been emptied".

**Cause.** The command counted the passages with that key.

**Fix.** For a finished restore, `POST /v1/restore/begin` also replies whether all shards are empty. Its refusal of a cluster in use already tells an administrator that.

A count with a temporary key was rejected unbuilt, because a wall with a list of allowed readers excludes that key too.

**Cost.** None. Through a gateway of 0.3.0, the command still has only the count.

**Tests.** `test_keys_are_added_although_walls_hide_all_passages_from_the_operator` in `tests/backup/test_restore_preconditions.py`.
