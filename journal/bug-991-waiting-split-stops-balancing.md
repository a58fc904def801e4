# Bug 991: a split that waited for room stopped balancing

## Found by

An independent tester (a model).

## How it showed

A later parent of an accepted split did not fit. The operator added two nodes, which stayed empty, and the split waited without end.

## Cause

The controller had no target placement from the command until the last split had finished, also while none could start.

## Fix

It balances while no split is running and the next one lacks room. While all nodes are healthy, those moves leave the room that this split needs on its parent's nodes.

## Cost

Shards have unequal sizes at that time, so a replica may move again after the last split. Balancing evens out the counts of replicas, not their sizes: if the counts are
already even, the node that `status` names must be enlarged, or more nodes added.

## Tests

`NodeCapacityTest.split_that_waits_for_room_continues_on_added_nodes`.
