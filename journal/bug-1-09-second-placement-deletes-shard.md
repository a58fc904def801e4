# Bug 1.9: a snapshot from before the placement recreated a shard

## Found by

An independent tester of the operator's procedures (a model).

## How it showed

etcd was restored from a snapshot of the installation, and three nodes that had never hosted the shard started first. The shard was placed
on them, empty. Its three real copies were deleted when their nodes started.

## Cause

A shard without a record counted as new. Its epochs started at 1 again, and the first activation recorded no recovery, so the old logs did
not count as forked.

## Fix

A shard is placed only if every registered node has reported, and no process knows of an activation. Every process stores those, see [bug
1.8](bug-1-08-empty-replica-confirms-restored-etcd.md). An inherited configuration without an activation waits for all its voters.

If all running processes have empty directories, the cluster cannot be told from a new one. The second placement then gets epochs that the
first cannot have had, and its first activation is recorded as a recovery. The old copies are therefore forked: they are kept, the shard
stops, and the operator chooses.

The simulator found a mistake in the first version. A shard whose first activation was lost moved to an empty node, and then waited
forever for a log. Such a shard now stays on its voters until they have activated an epoch.

It also found an older hole, in one of 40,000 seeds. Before its first activation, a shard could move to other nodes without any initial
voter learning of it. After a restore, the initial voters activated it a second time. The first activation now needs the initial voters.

## Cost

If a majority of a shard's nodes dies between its placement and its first activation, the shard waits for them or for `--lost`.

If the controller restarts during the first placement while a registered node is down, the placement waits for that node or its removal.

## Tests

`test_snapshot_from_before_the_placement_creates_no_empty_shard` and
`test_copies_survive_a_second_placement_by_processes_with_empty_disks` in `tests/operations/test_etcd_restore.py`. `simulate
--restore-etcd` takes a snapshot around the placement in every run.
