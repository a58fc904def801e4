# Bug 2.13: a half-restored cluster gave full answers, and resuming undid writes

**Found by** independent testers of the tools and of the operator's procedures (models).

**How it showed.** After `restore` was killed, a cluster with 3% of the passages gave full answers, and a backup of it succeeded.
`restore --merge` brought back a deleted passage and removed a wall. And `restore` skipped a key near the size limit, with exit code 0.

**Cause.** A restore was an ordinary load, of which the cluster knew nothing. An exported key was parsed with the limits of a new one, although the
export adds fields and `41f7d39` had no limit on conditions.

**Fix.**

- Each shard logs the start and the end of a restore. In between, its replicas refuse reads, and writes other than the current attempt's.
  `docs/internals/backup.md` has the protocol.
- No client's write is acknowledged during a restore, and a finished restore is not repeated, so `--merge` has nothing to undo.
- `--merge` refuses a cluster with passages that knows of no restore of that backup. It cannot tell a deliberate overwrite from the resumption of an
  earlier release's restore. The message names `load`, which overwrites.
- An exported key is parsed without those limits. A key that is still invalid fails `restore` and `--verify-only`, unless `--skip-invalid` is given.

Two designs were rejected unbuilt. A flag in etcd does not reach a gateway that is cut off from the controller, and is lost with a restore of etcd.
Resuming with create-only puts keeps later edits, but brings back deleted passages.

**Cost.** A cluster is unavailable until its restore ends, and the 503 comes after the request's usual retries of 5 or 10 s. Each read copies its
shard's state once, which was not measured. The log and the shard state have new fields.

**Tests.** `tests/backup/test_unfinished_restore.py`, the last two tests of `tests/backup/test_keys.py`, and
`tests/unit/replication/restore_state_test.cpp`.
