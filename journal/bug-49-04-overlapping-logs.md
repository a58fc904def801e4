# Bug 49.4: a node aborted at every start after a copy was restored over its directory

**Found by** an independent tester of recovery and storage (a model).

**How it showed.** A node ran from an old copy, and `cp -a` then put a newer copy over that directory. Every start ended in RocksDB's
assertion `seq_per_batch_`, until the operator emptied the directory. Release `183e2a3` does the same.

**Cause.** The directory held the write-ahead logs of two histories, and each matched its sync marker. RocksDB replays all logs without
checking that their sequence numbers ascend. It aborts if a key repeats with the same number, and otherwise mixes the histories.

**Fix.** If the directory has several logs, a read-only open first checks the order of their records, and applies none. An overlap counts as
corruption, so the node keeps the files and rebuilds its replicas like those of any damaged database.

**Rejected.** Taking a manifest that is newer than `CURRENT` as the evidence. A crash during a flush leaves one too.

**Cost.** A start with several logs reads them once more.

**Second fix.** An older copy over a newer directory leaves a gap between the logs instead. A gap alone proves nothing, because the writes that
bypass the log leave gaps too, and an intact database would count as damaged after a crash during a load. A gap now counts as corruption if the
birth times in the sync markers show that the earlier log is a copy, and the later one is not. No crash leaves that pair, and neither does a copy
of a whole directory. On a real cluster, the node had noticed such a gap before too, but only after opening the database, because a shard's
log lacked an entry.

**Still open.** The gap is not noticed at the opening if the earlier log was overwritten in place, or if a birth time is unknown, as in a release's
markers or on some file systems. `logs_with_a_gap_are_corruption` has no birth times, and is expected to fail.

**Tests.** `tests/unit/storage/log_overlap_test.cpp`, whose first test aborted in the same assertion. `MarkedLogTest` there covers the second fix,
and the gap of an intact database. The simulator has no files.
