# Bug 21.1: audit lines written during a failed sync counted as synced

**Found by** a developer's review of the code (a model), from a tester's lead.

**How it showed.** An export whose line was written while an `fdatasync` ran and failed got a 200.

**Cause.** The kernel may drop every dirty page in a failed sync, and reports that once. Only the lines from before that sync failed with it.

**Fix.** Each line records the number of failed syncs before its write. If that has grown by its own sync, the line fails too: its request gets a
503, or the line is written again if the request has already been answered.

**Cost.** A failed sync refuses a few more requests, and can repeat a few more lines.

**Test.** `test_line_written_during_a_failed_sync_does_not_count_as_synced` in `tests/security/test_audit_log.py`.
