# Surviving a restore of etcd

## Problem

A restored etcd names an old replica set, old in-sync members and old API keys. The first version took newer decisions
back from running members only. Two cases were known to fail:

- A shard has moved from {A, B, C} to {C, D, E}. A was down throughout and keeps its old log; B has deleted its replica.
  With C, D and E down, A and B are a majority of the snapshot's voters, and A's log became the shard's.
- Gateways replaced their keys by the controller's, so a revoked key worked again. A snapshot from before the first key
  opened a cluster without TLS to everyone.

## Options

| Option | Result |
|---|---|
| Detect the restore from etcd's cluster ID, Raft term or Raft index | Not built. None of them changes when a data directory or a machine image is copied back. |
| Wait for every node after each change of controller | Not built. One dead node would block failover. |
| Count no empty log towards a majority in a new term | Not built. It cannot tell a moved replica from a replaced disk, so it blocks shards that could recover. |
| Make a configuration durable before a replica acts in it | Not built. It puts an fsync into every failover, and reads would wait for a slow disk. |
| Keep the view on disk, written in the background, and synced only before a replica is deleted | Chosen. The same file gives a gateway its routes while the controllers are down. |

The log covers the milliseconds by which the file lags: a log beyond the activated epoch shows that a later epoch may have
committed.

## The rules

Every term of a controller follows them.

1. It first stores any newer configurations and spaces from the members' `view` files.
2. It changes an inherited configuration only after a majority of its voters has reported in this term, or is declared lost.
3. While an inherited epoch is not activated, a log that goes beyond the activated epoch becomes the primary. If a log is ahead of the
   configuration itself, the shard waits for all its voters.
4. After any sign of a restore, or if a replica has not reported, the next epoch is at least the Unix time in milliseconds. So no epoch is
   reused, unless the controllers' clocks go back across a restore.

Keys only ever get created or revoked, so two tables merge without conflict. Keeping the table on gateways alone was
rejected, because their directories are documented as disposable. Keeping only a revision number on the nodes was rejected,
because the cluster would then refuse every request with no way to repair it.

## Evidence

`simulate --restore-etcd` restores random snapshots while most in-sync nodes are down. The view reaches the disk 20 ms
after a change, ten times the usual log sync.

| Removed | Result on 4,000 seeds |
|---|---|
| The stored view | Shards that never converge, and an assertion failure at seed 3246 |
| Preferring a log beyond the activated epoch | 55 failing seeds |
| The clock as a floor for epochs | None fails. Found by reasoning; a unit test covers it. |
| Waiting for a majority of an inherited configuration | None fails. Found by reasoning (four voters that shrink to three in two ways); a unit test covers it. |

The first version failed 6 of 15,000 seeds, all by blocking. Four had two replicas, where the planner refused to swap the
primary role within a pair even when the other log was the only safe one. One waited for a voter that had never had a log,
and one for a move that had not yet put any entry beyond the old replica.

The second version failed 7 of 30,000. Six blocked on a new replica's log although the configuration named that replica.
Seed 11553 was a real hole: a node reported a lost epoch and then failed, the controller forgot the report, and it issued
smaller epochs. When the node returned, its old log looked like the newest. The controller now remembers the greatest
reported epoch for the whole term. The earlier jump of a million epochs went too: it could take epochs beyond the clock,
which a second restore would then not exceed.

## Stored routes were reported as the cluster's state

`test_restore_of_etcd_waits_for_nodes_to_which_shard_has_moved` failed once: `GET /v1/cluster` listed three stopped nodes as
`verified`. A gateway that reaches no controller for 3 s loads its stored routes, and it formatted those as its last known
state, with a `passage_count` of 0. Starting the controller 3.5 s after the gateway reproduces it. No search was affected,
because routes are only hints.

| Option | Verdict |
|---|---|
| Let the test wait for `active_controller` | Hides the defect: an operator would see the same wrong states and count. |
| Store the totals too, and mark every replica `unreachable` | Wrong the other way, while the gateway answers searches from those replicas. |
| Answer 503 until a controller has sent a view | Chosen. A gateway without stored routes already does so. |

A review found that the 503 broke `driftless backup` in that state, because it took the shard count from the cluster state.
The model export now carries that count in a header.

## A heartbeat from before the restore

In about one simulator seed in 10,000, a dead node's heartbeat was delayed across the restore and completed the majority that confirms an
inherited configuration. A stale replica became the primary of a huge epoch. The replicas with the newer writes refused to truncate them, so
nothing was lost, but the shard stayed down. A report now confirms only if it names the current term. That adds at most one heartbeat
interval before a new term changes a shard.

## A view behind its log

One seed in 50,000 moved a shard within the 20 ms that the `view` files lagged, cut all power, and restored etcd. The shard then waited for a
newer snapshot. A node now syncs its view before it logs the first entry of an epoch.
