# Bug 44.3: an obsolete log made a complete copy count as corrupt

**Found by** an independent tester of the fixes for storage (a model). [Bug 39.2](bug-39-02-copy-in-two-passes.md) had left this case.

**How it showed.** All nodes were copied by `rsync -a` under writes, and again after a flush and SIGTERM. Two or three of them reported
"000004.log is missing or damaged", and every shard waited. Release `183e2a3` does the same.

**Cause.** The first pass copied the log before its marker, so the marker described more bytes. The second pass did not delete either.
The node verified every marker, also those of files that RocksDB no longer reads.

**Fix.** Manifests before the one in `CURRENT` are not verified. If a log fails its check while the other manifests pass theirs, a read-only
open asks RocksDB for the oldest log that it needs, and earlier logs are ignored. Every later file is still verified, so a truncated
manifest or an outdated `CURRENT` cannot hide a damaged log.

**Cost.** A start with such a log reads the logs up to three times more. RocksDB then deletes the log, and its marker with it. A marker that
was copied without its obsolete log stays, and causes that work at each start.

**Test.** `test_copy_in_two_passes_may_hold_an_incomplete_obsolete_file` in `tests/cluster/test_lost_disks.py`. The simulator has no files.
