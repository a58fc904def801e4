# Bug 107: one disk acknowledged writes after `--lost`

## Found by

An independent tester (a model).

## How it showed

After `nodes remove --lost` of two of three nodes, puts were acknowledged by the one that remained. The loss of its disk then lost them.

## Cause

The planner makes the survivors the shard's only voters, and every majority was counted over the voters.

## Fix

`PendingWrites` logs and acknowledges an entry only while the in-sync set is a majority of the configured replicas. The second check covers an entry that was
logged before the loss, and that the smaller epoch commits. This is the default of `ReplicaDriver::propose()`, so it also holds for declarations, the steps of
changes by filter, and a migration's copies. Floors, splits and the entries of the repair opt out, because searches and the rebuild need them.
`status` names the cause for each such shard, and the gauge of unwritable shards counts it.

The retry of a document line is answered from its record, without an entry, so that read has the same condition. The retry of a change by filter does not: if its
last entry was in flight at the loss, and the survivor commits it, the retry reports success. Refusing those reads would also refuse dry runs.

Keeping the lost nodes as voters was rejected, since no epoch could then be activated, and reads would stop too. No format changes. A primary of 0.3.0 still
acknowledges from one disk.

## Cost

Writes get a 503 from the declaration until a second replica has caught up, which needs a spare node. A revocation takes 10 s longer meanwhile, as for any
shard that accepts no writes. Each write counts the in-sync members twice.

## Tests

`tests/cluster/test_lost_majority.py`, and `LostDisk.single_survivor_acknowledges_no_write_until_it_has_a_copy` in the simulator, which now checks the copies of
each acknowledged write in all runs. Seven tests wrote through a single survivor to prepare another fault. Those on real processes now add a node first, and those
in the simulator commit an entry that is no client's write.
