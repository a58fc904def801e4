# Zones, and groups that stay whole

## Problem

Moves went from the most to the least loaded node, with shared shards as a tie-break. Two outside scripts showed the effects: after growth, one rack
held majorities of shards, and the groups were mixed, so that each search asked more nodes. Losing a zone can also take the active controller and the
leader of etcd, and writes must resume within 3 s.

## Placement

| Option | Verdict |
|---|---|
| Add a zone constraint to the greedy moves | Not built. A new group needs all three replicas of a shard to move, and after the first of them the affinity is worse. |
| Store each node's group in etcd | Not built. Old clusters and a restored etcd need groups derived from the placement anyway. |
| Leave leftover nodes spare | Not built. Zones of 32, 32 and 16 nodes would idle 32 nodes. While a zone returns node by node, the target would be one group. |
| **Derive a target from the placement, and move toward it** | Chosen. It is cached until the nodes change, so moves cannot chase their own effects. |

A step of the target is accepted only if it lowers (misplaced replicas, negated groups, squared replica counts, squared primary counts), and steps
repeat until none does. That makes planning idempotent by construction, which a new controller needs.

| Case, from `placement_test` | Copies |
|---|---|
| 400 shards, growth from 6 to 9, 12, 24, 27 and 96 nodes, in 0, 3 or 4 zones | Exactly the replicas that the new nodes end with |
| 96 nodes, one replaced by a new node | Exactly its replicas |
| 96 nodes, one dead without a spare | At most 52 for its 13 replicas, because its group is dissolved, and at most 52 when it returns |
| 90 shards whose groups each fill one zone | 180, the minimum |

The third row is the price of whole groups. The old rule, which postponed balancing while a dead node might return, is gone: a node can stay dead for
days, and its scattered shards cost every search requests meanwhile.

The random test passed 20,000 seeds once, and runs 400. Its three histories of 4,000 shards on 1,000 nodes, each with over ten targets and all
their moves, took 1.2 s together in a development build on a busy machine. The tests found two mistakes. A drain waited behind a replica of a dead zone,
which has no destination. And with one zone, leftover nodes enlarged two groups, whose loads then differed by two.

## The loss of a zone

By their timeouts, three waits followed each other: etcd's election (1 to 2 s), the lease that the new leader extends (2 s and more), and the new tenure's
wait for the dead nodes (2 s). A transaction that met the election also ended the tenure of a surviving controller after 3 s. These are estimates from the
constants. The changes were measured only together.

| Change | Wait that it removes |
|---|---|
| A standby takes over when the leader and its zone's nodes are silent | The lease |
| That zone's nodes get 250 ms to report | 1.75 s |
| A new controller's prompt ends a pending heartbeat | Up to 1 s |
| Transactions are retried, made idempotent by the key `last-decision` | 3 s, and a new tenure |
| etcd's election timeout is 500 ms, and silent endpoints are tried last | Up to 1 s, and 0.7 s for each call |

Giving every attempt of a transaction 700 ms failed: the largest decision never committed on a busy machine. Only the first attempt is that short now.
Letting every member follow a new controller's prompt failed too: in `test_cloned_cluster.py`, a node of the original followed the controller of a
copy, whose address it had discovered. Now only a member whose last heartbeat has failed does, which would try that address anyway.

`tests/measure_zone_loss.py` with 6 nodes, 4 shards and 3 of each other role, a development build on three busy cores, one run each:

| Fault | Leaders in the zone | Longest write pause | Answers not full |
|---|---|---|---|
| Kill | Controller | 1.41 s | 0 of 1,742 |
| Kill | Controller and etcd | 1.51 s | 0 of 1,745 |
| Pause | Controller | 1.61 s | 0 of 1,736 |
| Pause | etcd | 1.87 s | 0 of 1,738 |

Those runs preceded the restriction of prompts. Six more with pauses followed it, and had no answer that was not full among 10,354. Writes paused for 1.57 and
2.45 s without the controller, 1.55, 2.19 and 2.40 s without both leaders, and 1.48 s without the leader of etcd.

The audit's scenario `zones` found no violation in one run of 75 s (seed 1, 57,641 operations). The script on growth from 6 to 12 nodes counts 4 replica sets
and 4.1 requests for each search, as in a new cluster.

## Four voters

A move adds a voter and then removes one. With three zones, the two are in one zone for a few heartbeats, or for as long as another voter is out of sync. That is half of the voters and no majority, but
neither is the rest. If that zone was lost then, the shard was left out until the planner dropped a dead voter. It could do so
only once three voters knew of the activation, and otherwise the shard waited for one of the two nodes.

Removing first leaves two voters, which is worse. The fix is a joint quorum for that epoch: a majority of the old voters and one of the new. For A1, A2, B
and C, that adds the single quorum {B, C} to the sets of three. It is built as half votes for A1 and A2, so that one sum replaces two majorities in the fences, in publication, in the planner's
rules 2 to 4 and in the checks after a restore. B or C may not leave such an epoch, because A1 and A2 would then be a majority beside {B, C}.

Counts that only delay something still ask for any three voters: the floor reads, text handovers, the comparison of replicas and model upgrades. The loss of B and C together now stops
the shard in that step, as it does before and after.
