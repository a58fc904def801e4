# Bug 49.4: a node aborted at every start after a copy was restored over its directory

**Found by** an independent tester of recovery and storage (a model).

**How it showed.** A node ran from an old copy, and `cp -a` then put a newer copy over that directory. Every start ended in RocksDB's
assertion `seq_per_batch_`, until the operator emptied the directory. Release `183e2a3` does the same.

**Cause.** The directory held the write-ahead logs of two histories, and each matched its sync marker. RocksDB replays all logs without
checking that their sequence numbers ascend. It aborts if a key repeats with the same number, and otherwise mixes the histories.

**Fix.** If the directory has several logs, a read-only open first checks the order of their records, and applies none. An overlap counts as
corruption, so the node keeps the files and rebuilds its replicas like those of any damaged database.

**Rejected.** Taking a manifest that is newer than `CURRENT` as the evidence. A crash during a flush leaves one too.

**Cost.** A start with several logs reads them once more. Logs of two histories with a gap between them are not noticed here, because writes
that bypass the log leave gaps too. That case is open, and `logs_with_a_gap_are_corruption` is expected to fail.

**Test.** `tests/unit/storage/log_overlap_test.cpp`, which aborted in the same assertion. The simulator has no files.
