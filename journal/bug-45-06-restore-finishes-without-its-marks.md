# Bug 45.6: a restore could finish without the backup's marks

**Found by** an independent tester of the fixes for backups (a model).

**How it showed.** The last request of a killed restore was delayed until the gateway of `restore --merge` had crashed halfway through its begin.
The next `--merge` said "already finished", and a half-amended document was served with 496 of 900 passages.

**Cause.** The lock shard ignored the rows of the superseded attempt without an error. The request then finished the shards that the new begin had
not reached, and one finished shard counts as proof that everything is written.

**Fix.** The lock shard finishes before any other. It answers 412 to a superseded attempt, and the request ends there.

**Cost.** One more log entry for each restore.

**Test.** `test_attempt_that_only_the_lock_shard_has_replaced_finishes_no_shard` in `tests/backup/test_unfinished_restore.py`, which failed before the fix.
