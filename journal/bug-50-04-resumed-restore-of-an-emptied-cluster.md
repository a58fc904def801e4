# Bug 50.4: `restore --merge` reported success on an empty cluster

**Found by** an independent tester of the operator's tools (a model). No release had the bug.

**How it showed.** A backup was restored, the cluster was emptied, and a second restore failed before it reached the cluster. `--merge` then said "already finished".

**Cause.** The cluster knew only the first restore.

**Fix.** The command fails if the cluster is empty and the backup is not. It still writes nothing, because clients may have deleted the passages on purpose.

**Cost.** One count.

**Test.** `test_resuming_a_finished_restore_fails_if_the_cluster_was_emptied` in `tests/backup/test_unfinished_restore.py`.
