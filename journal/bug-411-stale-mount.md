# Bug 411: one stale mount hung a backup, and erasures

**Found by** an independent tester (a model).

**How it showed.** One replica blocked on the repository's directory. The backup never used another, and an erasure waited for the blocked upload's view.

**Cause.** The upload made the system calls on its own thread, and checked for its abandonment only between documents.

**Fix.** Each read and write of a directory repository runs on a thread of its own, which the caller abandons after 30 s. The upload then fails and releases its view. While that thread is blocked, later calls
for the directory fail at once, so the node's other shards move on too.

A timeout in the gateway alone was rejected unbuilt, because the node would keep the view.

**Cost.** A thread for each object, and a copy of each written one. A write that takes over 30 s fails its attempt. Listings and deletions have no timeout.

**Tests.** `test_backup_ends_although_one_node_hangs_on_the_repository` in `tests/backup/test_damaged_storage.py`.
