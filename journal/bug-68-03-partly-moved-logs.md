# Bug 68.3: an intact database counts as damaged if only its older log was moved

**Found by** an independent tester of the fixes for storage (a model).

**How it shows.** A node crashed during a load, and its older write-ahead log was moved to another file system and back. The database then counted as
damaged, and shards with one replica stayed down. A copy of the whole directory with `cp -a` served again.

**Cause.** A load bypasses the log, which leaves gaps in the sequence numbers. The fix of [bug 49.4](bug-49-04-overlapping-logs.md) took a gap between a
copied log and an original one for a mixture of two databases.

**Fix.** Both cases have the same birth times, so the check now follows a chain of checksums instead, as that entry describes.

**Test.** `MarkedLogTest.gap_is_recovered_after_only_the_older_log_was_moved`, which failed before the fix.
