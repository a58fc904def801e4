# Bug 37.3: a restore kept the target cluster's marks of failed writes

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A gateway died in an amendment. The operator deleted all passages by ID, and restored an earlier backup. A read of the
intact restored document got a 503 until the document was written again.

**Cause.** A restore added the backup's rows of unfinished documents to those of the lock shard, and removed none.

**Fix.** The log entry with the backup's rows replaces all stored ones. It carries `ChangeStateUpdate.restore_attempt_id`, and replicas ignore it
unless that attempt is still writing the shard. The gateway used to check that before it sent the entry, which would have let a delayed entry
remove the mark of a later write. Entries without the field keep their outcome.

Removing the rows when the restore begins was rejected. The lock shard can be empty while another shard holds part of a document and refuses
the restore.

**Cost.** One new field in a log entry.

**Test.** `test_restore_into_an_emptied_cluster_supersedes_a_failed_amendment` in `tests/api/test_repeated_changes.py`, which failed before the
fix. The seeded simulator has no gateways and no restores.
