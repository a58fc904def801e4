# Bug 212: a load postponed a split, and delayed the failover of other shards

## Found by

An independent tester (a model).

## How it showed

Four bulk clients kept a split of 1 s from ending for the 45 s of their load. While 16 clients sent documents of 15 MB to shard 0, whose syncs took 200 ms, another shard's failover took 2.8 to 7.5 s instead of 1.7.

## Cause

A child logs one import at a time, and the parent took any number of writes.

A failover needed a stable floor in the log of shard 0, which every member applies only after the entries before it. The controller's log shows 2.6 to 2.8 s between the new epoch and its activation.
Writing such an entry to those disks can also exceed the 1.5 s after which a replica of shard 0 counts as stalled.

## Fix

While a shard is being copied, its [write window](bug-1003-load-evicts-healthy-replicas.md) admits one large write at a time, and then pauses for twice that write's duration. The tester's split then ended after 4 s, beside 98,000 loaded passages.

The window also leaves at most 16 MiB, or one write, before a floor. **That did not shorten the tester's failover:** it took 3.5, 5.3, 4.2 and 4.1 s, against 3.1 and 3.9 s before, on a busy machine. One such document is enough.

**A floor now counts once it is published,** that is, once a majority knows of its commit. The primary reports it from its log, and proposes the next one without waiting for the apply. No later read misses it:

- Let it be published in epoch E. A majority then knows that E is activated, so a later read cannot get a majority in an earlier epoch.
- Each in-sync member of E or of a later epoch has the entry in its log or its store, and an answer without a fence covers both.
- An answer with a fence now uses that of a get. It waits for the highest committed position of a majority, which includes every published one. The fence of a scan covers only stable entries.

A floor that is only committed would not do, because the secondaries may store it before they learn of the activation. With that rule, 4 of 150 seeds of the simulator failed.

## Cost

A load runs at most at a third of one client's speed on a shard that is being copied. A read of the floors that needs a fence now waits for its replica's apply. Both parts need cluster version 2.

The floor is still logged after the earlier entries, so it waits for their transfer and their sync. I did not repeat the tester's measurement with slow syncs.

## Tests

`leaves_two_thirds_of_the_time_to_a_split`, and `tests/cluster/test_split_during_load.py`, which is marked `long`. `test_failover_does_not_wait_for_a_write_of_shard_0` has two failovers beside a write whose apply is blocked.
The simulator checks that each fence, and each majority that answers a read of the floors, covers the published entries.

## What stays open

The original script still exceeded its limit of 2.5 s in 6 of 11 runs on a busy machine, with 1.6 to 5.1 s. Release 0.3.0 had 2.8 to 7.5 s. With the same load on another shard, four failovers took 1.6 to 1.7 s.
A floor is still logged behind the earlier writes of shard 0. No further fix was tried.
