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

**Gaps.** An older copy over a newer directory leaves a gap between the logs instead. A gap alone proves nothing, because the writes that
bypass the log leave gaps too, and an intact database would count as damaged after a crash during a load.

The first remedy counted a gap as corruption if birth times showed that only the earlier log was a copy. It missed a log that was overwritten in place, and it
refused an intact database whose older log had been moved ([bug 68.3](bug-68-03-partly-moved-logs.md)).

Now each log's marker has a checksum of the size and content of the log that its process wrote before it. A gap is corruption unless the logs around it
form that chain. This needs no birth times and no further sync, and a start with several logs reads them once more. If the later log is of 0.2.0 or before, or a marker is
lost, the gap goes unnoticed at the opening. On a real cluster, the node then noticed it afterwards, because a shard's log lacked an entry.

**Tests.** `tests/unit/storage/log_overlap_test.cpp`, whose first test aborted in the same assertion. With birth times, the tests of an overwritten log and of a moved
one failed. The simulator has no files.
