# Bug 68.3: an intact database counts as damaged if only its older log was moved (open)

**Found by** an independent tester of the fixes for storage (a model).

**How it shows.** A node crashed during a load, and its older write-ahead log was moved to another file system and back. The database then counted as
damaged, and shards with one replica stayed down. A copy of the whole directory with `cp -a` served again.

**Cause.** A load bypasses the log, which leaves gaps in the sequence numbers. The fix of [bug 49.4](bug-49-04-overlapping-logs.md) takes a gap between a
copied log and an original one for a mixture of two databases.

**Why it is open.** Both cases have the same logs and birth times. Undoing the fix would open the mixture without the rows in its gap, which is worse than
a refusal that deletes nothing.

**Test.** `MarkedLogTest.gap_is_recovered_after_only_the_older_log_was_moved` is expected to fail.
