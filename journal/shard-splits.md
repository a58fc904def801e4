# Online shard splits

[docs/internals/splits.md](../docs/internals/splits.md) has the protocol that is built. This entry has the options and the evidence.

## Problem

A cluster kept the shard count of its creation. A shard's size bounds the time of a restart, a move and a backup, and a group needs at least one shard, so ten times
the data needs more shards. Answers must stay full and exact, and no write may stall for over 1 s.

## Options

None of the rejected options was built.

| Question | Option | Verdict |
|---|---|---|
| Who keeps the keys? | The parent keeps one half, and hides and deletes the other | It copies half as much, and IDs stay dense. But a gateway with an old map gets a silently incomplete reply, unless each of a dozen kinds of read checks a generation, and the store's readers hide rows too. |
| | **Two new shards, and the parent ends** | Chosen. An ID always stands for the same keys, so a stale reader gets an error. Both maps can be served at once without hiding anything. |
| How do the children get the data? | Each replica forks its store at one log position | Too slow for 1 s at 5 million passages, unless it is prepared, which is a second replication protocol. |
| | The children replay the parent's log | Conditions, walls and changes by filter are decided on the whole shard, and versions are counted there. It needs full clones, and a log that is never trimmed. |
| | **Each child's primary logs the difference to the parent's replica on its node** | Chosen. No new RPC, and nothing to recover: a new primary compares again. The children embed each text and check it against the logged digest, as for any write. |
| What is the map? | Any set of ranges, with allocated IDs | A restored etcd could give one ID to two ranges, and two maps need not be comparable. |
| | **Shards split in the order of their IDs, and the children of S are B + 2S and B + 2S + 1** | Chosen. The map is three counters, and two maps merge by their maxima. A hot shard cannot be split out of turn, which hashing makes unnecessary. |
| A failed cutover | Unseal the parent | Every stage would need an attempt number, also against a restored etcd. |
| | **Stages only rise** | Chosen. The children are on the parent's nodes, so whatever stops them stops the parent too. |
| Changes by filter | Copy the running ones | Their counts and the IDs for the audit log would have to be divided. |
| | **The seal waits for them** | Chosen. Only finished records are inherited, and the lower child keeps their counts. |
| Floors and the schema | Move them to a child | A second handover, of the one state that every search reads. |
| | **Shard 0 stays, without passages** | Chosen. |

## Measurements

[docs/performance.md](../docs/performance.md#shard-splits) has the runs with real processes. The seeded simulation (`split_simulation_test.cpp`, 12 seeds) fails for each of 20 removed rules.

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| Kills at random points | A primary died just after the seal. Its successor had no write to make the stage stable, so writes waited for the dead node, 7.9 s in that run. | The successor makes the stage stable. |
| An independent tester | A cancelled change by filter ran on the sibling of its new anchor, and lost data. | The start reaches the new anchor first. |
| The same tester | An export could read a child before the switch. | It is refused. |
| The benchmark below | On 1,000 nodes, the first placement never finished. | Cheaper heartbeats, and a timeout that grows with the cluster. |

## The control plane

`control_plane_benchmark --shards 3950 --split-to 4000` runs one real controller and one etcd against 1,000 simulated nodes and 20 gateways. The nodes have real connections and follow every
configuration at once. All shared three cores at a load average of about 100. The controller used 0.8 to 1.0 cores in every phase, and the database of etcd had 8 to 10 MB.

| Until the gateway sees every shard settled | Seconds, three runs | Failed heartbeats |
|---|---|---|
| First placement | 7.3, 5.8, 6.4 | 0 |
| 50 splits | 12.9, 6.3, 5.6 | 0 |
| A restart of the controller | 11.5, 14.1, 2.6 | 1,225, 1,301, 695 |
| Loss of a node | 1.7, 1.6, 3.0 | 0 |
| Loss of its zone, 333 nodes | 5.2, 4.7, 4.7 | 0 |

At rest it answered about 5,700 heartbeats a second, with a p99 of 165, 139 and 74 ms.

With a fixed heartbeat timeout of 1 s, the first placement of 3,950 shards did not finish in two runs of about 100 s. A heartbeat after a timeout is complete, with all members and commits, so
the queue never drained. A longer timeout for the complete heartbeats alone finished the placement in 22 s, but the others still timed out behind them.

## Next steps

- Cutovers are serial, and reach 4 to 9 a second on 1,000 nodes. An earlier run from 2,000 to 4,000 shards reached 2.3, and was stopped after about 500 splits.
- A retry could omit the decisions that this tenure has acknowledged. That would make a new controller's first seconds cheaper, and allow a shorter timeout.
- `track_stalled_replicas` visits every replica in each tick, which is most of the decision thread's time.
- A load that is faster than the copy postpones a seal. Nothing throttles it.
- A child that a controller inherits before its activation waits for all its nodes.
