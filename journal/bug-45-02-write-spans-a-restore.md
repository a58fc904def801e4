# Bug 45.2: a write that spanned a restore left a mixed document, and escaped a wall

**Found by** an independent tester of the fixes for backups (a model).

**How it showed.** A document write began in an empty cluster, and its gateway was paused during a restore. Both succeeded, and each document had
900 new and 50 restored passages. If the restored documents were behind a wall, the write got a 503, but stored 17,900 passages without the wall's field.

**Cause.** The write held its lock throughout, so it trusted what it had read before the restore. The shards rejected its mutations only until
the restore had finished.

**Fix.** Before any shard finishes, `finish_restore` takes a lock of all documents. Every earlier holder then has ended, or has been revoked on all
shards, and every later one reads the restored state. This covers updates and deletes by filter too. No format changes.

Locking at the begin was rejected, because the marks are replaced at the end. Revoking all locks in the restore's own log entry would have needed a new field.

**Cost.** A restore's last request reads every shard's state, commits one more barrier on each, and waits for the queued locks. A paused holder
delays it by about 3 s. Beside 12 clients that kept changing one document, it took 6 s.

**Test.** `test_write_that_spans_a_restore_stores_no_passage_after_it[lease]` in `tests/api/test_repeated_changes.py`, which failed before the fix.
The seeded simulator has no gateways and no restores.
