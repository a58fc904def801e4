# Bug 1013: a failed replica during a load makes single writes time out

This bug is open.

## Found by

An independent tester (a model). 0.3.0 has it too.

## How it showed

Six shards on three nodes of one core took a bulk load, while one node at a time was killed for 8 s or paused for 6 s. Single writes got a 503 after 10 s. The faults alone delayed them by at most 1.6 s.

## Cause

Not confirmed. In the controller's log, each epoch is activated within 2 s. The worst waits began when a node was paused just after another had returned from its restart. That one was admitted with up to 4 MiB of
lag for each shard, and could not be spared. Besides, any new epoch refuses the writes that hold a ticket and are not logged yet, even under the same primary, and they then queue again.

## Fix

The [write window](bug-1003-load-evicts-healthy-replicas.md) shortens the queue, which was not enough. These are single runs of the tester's script on a busy machine:

| Build | Searches/s | Puts that got a 503 | Documents that got one |
|---|---|---|---|
| Before | 2,000 | 4 of 210 | 2 of 38 |
| With the window | 2,000 | 0 of 216 | 0 of 30 |
| | 4,000 | 0 of 179 | 1 of 23 |
| | 1 | 8 of 275 | 3 of 34 |
| A member with a long apply queue is not admitted | 1 | 12 of 282; 6 of 290 | 4 of 34 |

In the last run, the apply thread got only 22% to 32% of its node's core. The word index, the layouts and the packs took most of the rest. So one long task, such as a pack with the training of its dictionary, may explain the waits.

Not tried: giving the apply threads more of a core during a load, admitting a replica by its node's backlog in seconds, and keeping tickets valid across successive epochs of one primary.

## Cost

None yet.

## Tests

None. It shows only as a timeout on saturated cores.
