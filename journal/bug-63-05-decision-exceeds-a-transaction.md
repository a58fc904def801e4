# Bug 63.5: a cluster with over 126 shards lost its controller for good after a restore of etcd

**Found by** an independent tester of the core (a model). No release had the bug.

**How it showed.** With 400 shards, etcd was restored to before one node's restart. It refused the controller's next transaction with `too many
operations in txn request`. That ended the tenure, and each new one planned the same transaction, so no shard had a failover any more.

**Cause.** A decision had up to 127 records, each with one condition. The fix of [bug 34.3](bug-34-03-restore-revives-a-tenure.md) added a second
condition on the leader key, which made 129, and etcd allows 128. Failovers and placements usually leave one record unused, so no test had a full decision.

**Fix.** A decision has at most 126 records. The election has one condition, and a transaction of the keys at most 102 writes.

**Cost.** None that matters.

**Tests.** `RecordStoreTest.commits_the_largest_decision` and `test_restore_recovers_more_shards_than_fit_in_one_transaction`, both with a real etcd.
Both failed before the fix. The simulator has one shard and no etcd client, so it cannot show the fault.
