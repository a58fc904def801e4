# Bug 991: a split that waited for room stopped balancing

## Found by

An independent tester (a model).

## How it showed

A later parent of an accepted split did not fit. The operator added two nodes, which stayed empty, and the split waited without end.

## Cause

The controller had no target placement from the command until the last split had finished, also while none could start.

## Fix

It balances while no split is running, the next one lacks room and every node with a replica is healthy. Those moves leave the room that the split needs on its parent's nodes.

That alone was not enough: in the tester's cluster, replicas moved to the new nodes, but the full node still lacked 3 MiB after 45 s. So once balancing has ended, the parent's
replica moves from a node that lacks room to one with room for it and its children. Balancing skips that parent, since it could move the replica back.

## Cost

Shards have unequal sizes at that time, so a replica may move again after the last split.

## Tests

`NodeCapacityTest.split_that_waits_for_room_continues_on_added_nodes`, `split_moves_its_parent_off_a_full_node_of_a_balanced_cluster` and `split_that_cannot_fit_stops_moving_replicas`.
