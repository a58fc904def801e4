# Bug 10.2: a backup spanned two clusters

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A load balancer moved to a cluster with another shard count during a backup. The backup had half of the passages, and exit code 0.

**Cause.** No reply said which cluster it came from, so the command went on with the first cluster's shard count and cursors.

**Fix.** Every reply of `/v1/export` has the cluster's ID and a digest of its body, and `backup` checks both. That includes the keys, so a proxy's own
page cannot be saved in their place. A restore cannot span two clusters either, because the second rejects its attempt ID.

**Cost.** The gateway hashes each page. `backup` and `restore` need a gateway of their own release.

**Test.** `test_backup_fails_if_its_url_moves_to_another_cluster` in `tests/backup/test_overlapping_changes.py`.
