# Bug 3.8: every local user could read an existing data directory

**Found by** an independent tester of the tools (a model).

**How it showed.** In a directory that already had mode 755, as a mount point does, the node's log files with the texts had mode 644.

**Cause and fix.** A process set mode 700 only on a directory that it created. It does so at every start, which also covers the files of
earlier releases. If it may not change the mode and all users have access, it refuses to start.

**Cost.** A group that was meant to read a data directory loses its access.

**Test.** `test_existing_data_directory_is_closed_to_other_users` in `tests/operations/test_local_cluster_safety.py`, which failed before the fix.
