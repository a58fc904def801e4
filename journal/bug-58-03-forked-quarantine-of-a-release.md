# Bug 58.3: a release's forked `database.corrupt` was erased after the upgrade (partly open)

**Found by** an independent tester of the fixes for damaged databases (a model).

**How it showed.** Under `183e2a3`, a node with the only copy of a write had a damaged manifest, and was declared lost. After the upgrade,
an erasure deleted that copy.

**Cause.** Releases write no `published`, and nothing read the logs of their `database.corrupt`.

**Fix.** A start opens such a database and fills `published` from its logs, so that the usual comparison follows. Two cases stay open. The
finder's own has an unreadable manifest, and a release records no absent nodes either, so nothing tells it from a database without a fork.
Keeping them all would bring back bug 56.2 for every such upgrade. The other has a linked directory: opening it deletes unused files, and
the running database may have reused the target.

**Cost.** One more database is opened at the first start, and migrated to the current format. If only some of its logs are readable,
an erasure can wait for the operator without a fork.

**Test.** `test_forked_quarantine_of_a_release_is_retained` in `tests/storage/test_forked_damage.py`. Its case `manifest` is expected to
fail.

**Failed attempt.** The first version kept the `published` that opening creates, even if no log was readable. That brought back bug 56.2 from all
three releases. `quarantine_of_a_release_without_a_log_needs_no_fork_check` in `tests/unit/replica/node_storage_test.cpp` covers it.
