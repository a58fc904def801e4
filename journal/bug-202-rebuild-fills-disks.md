# Bug 202: the rebuild after a crash filled the disks of all survivors

## Found by

An independent tester (a model).

## How it showed

One of four nodes crashed while the disks were 80% full. The rebuild filled the other three, and each then took all its replicas out of service.

## Cause

No message reported free space, and neither the controller nor the receiver of a snapshot checked it.

## Fix

Heartbeats carry `NodeResources`. `NodeCapacity` estimates each shard's footprint and each node's room, and moves, drains and splits respect them.
The receiver of a snapshot also stops before it takes the reserve, with 220 bytes a passage left for the vectors and the word index. That needs no new message, so it works in a mixed cluster.

A shard without a majority beyond the reserve refuses writes that add data. The controller decides that, because a primary that refused by its own disk would turn one full disk, which
the cluster tolerates, into an outage of writes. A ballast file was rejected: after its release, the same writes would fill the disk again.

| Factor | Source |
|---|---|
| An index takes 1.45 times its vector files | 188 and 129 bytes a passage, with 65 million. With another model and 6 million it was about 1.7, so the memory in use counts if that is more. |
| A node needs 1.5 times its indexes | A restart's peak with 65 million passages was 1.45 times the steady memory. |

The estimates are conservative. A replica that is not searchable counts in full, and the memory of a running merge counts as used. Both only delay a move.

## Cost

A thread reads the free space five times a second, and lists the database's files for at most 0.5% of its time. A cluster without room stays degraded until the operator adds some.
Nodes that share a disk or a machine each count all of its free space.

## Tests

`tests/unit/controller/node_capacity_test.cpp` drives the coordinator on simulated time. The replication simulator has no sizes, and its protocol is unchanged.
`tests/operations/test_disk_shortage.py` covers the move, the snapshot and the reserve. `test_erasure_that_waits_for_disk_space_does_not_trim_the_log_again` now logs a delete instead of a put.
