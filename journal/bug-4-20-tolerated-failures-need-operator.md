# Bug 4.20: a sequence of tolerated failures needs an operator (open)

**Found by** an audit of recorded histories, and documented then. An independent tester of the operator's procedures (a model) reproduced it.

**How it shows.** Node A falls out of sync. B and C acknowledge writes and stop, and B's database is damaged. After all three have started,
the shard waits for `driftless nodes remove B --lost`, although C has every write.

**Cause.** A recovery needs reports from a majority of the voters, all from the last in-sync set. B cannot read its log, and so reports none.

**Why it stays open.** Counting B as an empty replica would end the wait. Take a second run, in which B and C acknowledge one more write just
before a crash that also stops the gateway, so that no controller learns of it. C then starts from a copy of its disk from before that write.
Every process reports the same in both runs. In the second, the only copy of the write is in B's database, of which perhaps one file is
damaged and can be put back. A recovery would give full answers without the write, and B would give up its database. Two bad disks are more
than the cluster promises to recover from, but today it waits in that run and loses nothing. No report tells the runs apart, so the choice
stays with the operator, to whom `status` gives the command.

**Test.** `test_last_intact_in_sync_replica_recovers_beside_a_damaged_database` in `tests/cluster/test_lost_disks.py` is an expected failure.
