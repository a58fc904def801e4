# Bug 49.5: an erasure that waited for disk space trimmed the logs every 30 s

**Found by** an independent tester of recovery and storage (a model), who read the code.

**How it showed.** A test on a real node confirmed the lead. While a requested erasure lacked the space to compact the tables, each retry
dropped the newest log entries. A replica that lagged behind then needed a snapshot.

**Cause.** A retry repeated the whole pass, although only the compaction was left. A damaged table that cannot be compacted had the same effect.

**Fix.** The node remembers the last pass that has trimmed the logs and rewritten the packs of all replicas. A retry only compacts, unless a
request has arrived, a replica has come or gone, or the scheduled erasure is due. The recorded time of the erasure is that of the remembered pass.

**Cost.** None. The test takes over 30 s, because it waits for a retry.

**Test.** `test_erasure_that_waits_for_disk_space_does_not_trim_the_log_again` in `tests/storage/test_erasure.py`.
