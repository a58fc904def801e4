# Bug 29.3: a new controller waited for good for a closed replica

**Found by** the seeded simulator, once it had the fault of [bug 29.2](bug-29-02-damaged-replica-reports-no-log.md).

**How it showed.** One replica was serving, one was closed because its store was damaged, and the third was empty, as during a snapshot. After a
change of the controller, the shard got no further epoch. This was not repeated on real processes.

**Cause.** A new controller changes a shard only after a majority of the voters has reported a log, or every voter has reported. A closed replica
reported nothing, and is rebuilt only after its eviction.

**Fix.** A closed replica with an intact log counts as a voter that has reported, but not toward the majority of logs, like an empty one. If its log
has a later epoch than etcd, the shard waits as before.

**Cost.** None is known.

**Test.** `LostDisk.new_controller_does_not_await_a_damaged_store_beside_an_unfinished_snapshot`, and `simulate --damage-databases`.
