# Bug 215: partial answers although no process had failed

## Found by

An independent tester (a model), during [bug 206](bug-206-step-cost-of-metadata.md).

## How it showed

Three of 232 searches were partial while replicas were evicted in turn. The tester's update reproduces it on 0.3.0, with all processes on two cores, 60 clients and a timeout of 10 s:
3 of 3,738 searches left out a shard as `unverified`. Two runs on six cores had none of 8,334.

## Cause

A search kept a replica's refusal for its whole duration. Those searches waited 8 s for the shard. Meanwhile one epoch admitted the replica that had refused, and evicted another, which then refused too.
Two refusals count as a lost majority, although the shard had one at all times.

## Fix

While the controller expects the shard to answer, such a refusal expires after 100 ms, and the replica is asked again. It then answers, or its refusal for a delay leads to a 429.
A load also [no longer evicts replicas](bug-1003-load-evicts-healthy-replicas.md) in turn.

The two machines that vanished in the full-size run of 0.3.0 remain unexplained, and so do the missed heartbeats at the end of an [update on full nodes](limits-on-full-nodes.md).
I read what a heartbeat needs. It runs on a thread of its own, and none of the locks that it takes is held across a write to the database, a flush or a compaction. So a stall of RocksDB does not explain them.

## Cost

A search that waits for a shard asks its evicted replica every 100 ms. An exchange of two replicas in the last 100 ms before a search's deadline can still give a partial answer instead of the 429.

## Tests

`evictions_in_turn_exclude_no_shard`
