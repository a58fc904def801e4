# Where replicas go, and when they move

## Problem

A search has to reach one replica of every shard, and each scan fences with its shard's other nodes. The number of packets
therefore depends on how many distinct replica sets there are, and the tail on the most loaded node.

## Initial placement

| Option | Replicas a node, 400 shards on 400 nodes | Result |
|---|---|---|
| Round-robin over all nodes | 3 | Built first. It gives disjoint groups only if the node count is a multiple of the replica count. On 40 machines it formed a ring: a search called 45% of the nodes instead of a third, and each node had four fence peers instead of two. |
| Disjoint groups, leftover nodes spare | 3, but 4 in one group and 0 on one node | Not built. One group would carry a third more, and every search waits for it. |
| Disjoint groups, leftover nodes in the last group | 3 | Chosen: 132 groups of three and one ring of four. |

Small groups rebuild more slowly than scattered replicas, because only two nodes hold a dead node's data. They also make it
less likely that two dead nodes share a shard.

## Moves

The greedy moves below were replaced by [moves toward a target](zones-and-groups.md).

A move changes only a shard's desired nodes. The replication planner does the rest, so moves add no safety argument.

The test kills one node of two groups of three (20 shards), lets its replicas be rebuilt, and starts it again.

| Version | Distinct replica sets afterwards |
|---|---|
| Least loaded destination, ties broken by the shards that nodes already share | 8 |
| The same, and a move waits for its best shard instead of taking an available one | 8. This was a wrong guess about the cause. |
| Also no fine balancing while a node is dead | 2, as at the start |

The log showed the cause: after the rebuild, balancing evened out 10 against 14 replicas by moving four replicas of the
healthy group. The returning node then took those, and the groups never formed again. While a node is dead, only a node with
under three quarters of its share now receives replicas, which still fills a replacement machine.

Adding nodes still mixes the groups, because the smallest number of moves does not produce new disjoint ones. Its cost in
packets was not measured.

The rebuild timeout of 60 s is a judgement, not a measurement: longer than a restart of the process, and short enough that
a shard rarely meets a second failure with two replicas.

## A move waits for a searchable replica

Moving the only replica of a shard gave partial answers in 2 of 6 runs of `test_node_is_replaced_under_load`. The first
guess was a stale route, but with retries in the gateway 8 of 20 simultaneous runs still
failed, so they were dropped. The excluded shards were `unverified`: the old replica was removed once the new one had the log,
before its node had loaded the model. The coordinator now holds a configuration that would remove the last searchable
replica, and 20 of 20 runs pass.
