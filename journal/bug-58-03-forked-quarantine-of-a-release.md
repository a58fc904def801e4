# Bug 58.3: a release's forked `database.corrupt` was erased after the upgrade

**Found by** an independent tester of the fixes for damaged databases (a model).

**How it showed.** Under `183e2a3`, a node with the only copy of a write had a damaged manifest, and was declared lost. After the upgrade,
an erasure deleted that copy.

**Cause.** Releases write no `published`, and nothing read the logs of their `database.corrupt`.

**Fix.** A start fills `published` from the logs of such a database, so that the usual comparison follows. The first fix opened the database
itself. It had to skip one with a linked subdirectory, because opening deletes unused files, and the running database may have reused the target.
The node now opens a temporary copy of RocksDB's files, with links to the tables and without the packs and vectors. A `database.corrupt` that is
itself a link is still skipped. No release marks its target, so an erasure deletes nothing there.

**Cost.** One more database is opened at the first start, which needs space for a copy of its write-ahead logs and for their tables. If only some
of its logs are readable, an erasure can wait for the operator without a fork.

**What that left open.** The finder's own case has an unreadable manifest. A release records no absent nodes, and the node has been in sync since, so
nothing outside the database tells it from one without a fork. Keeping them all would bring back bug 56.2 for every such upgrade.

We tried RocksDB's own repair (`ldb repair`) on the finder's database from `183e2a3`. It rebuilds the column families from the tables, and
this database had all its rows in a write-ahead log. The result had only the family `default`, and so no shard's log. We did not build our own
reader for RocksDB's logs and tables, which would be a large change.

**Test.** `test_forked_quarantine_of_a_release_is_retained` in `tests/storage/test_forked_damage.py`. Its case `table+link` failed before the second
fix. Its case `manifest` was expected to fail.

**Failed attempt.** The first version kept the `published` that opening creates, even if no log was readable. That brought back bug 56.2 from all
three releases. `quarantine_of_a_release_without_a_log_needs_no_fork_check` in `tests/unit/replica/node_storage_test.cpp` covered it.

**Later change.** The fix of [bug 66.1](bug-66-01-fork-under-the-first-release.md) replaced this one, and keeps every such database. The case `manifest` now passes.
