# Searches after the loss of a zone

## Problem

[At full size](full-size-on-96-nodes.md), a zone that was cut off kept p99 at 228, 217 and 104 ms in three windows of 5 s. A single lost node cost nothing.

An eviction is activated by the first write to its shard, and raises that shard's [floor](../docs/internals/unfenced-scans.md). With 400 pending evictions and 35 writes/s, the floors
changed up to 35 times a second, and then less and less often. That had three costs:

1. Each change restarted every search in progress, with a fence on all 400 shards. A batch whose searches had different floors sent none, so the other searches fenced too.
2. While an update was unstable, which was about half of the time, each read of the floors made both remaining replicas of the floor shard run a fence. Those reads are
   2,500 a second. In the simulator, the two nodes exhausted their processor quota, and every search needs one of them.
3. Half of the fences asked the silent peer first, and waited 8 ms.

Real processes showed the first cost. Only the latency simulator has the width to show the second, so I had first taken the problem for solved.

## Changes

`simulate_latency narrow-fleet --floors --gateways 12 --gateway-cores 6 --rate 6000 --duration 5 --fault lost-zone` has the full size. The earlier rules were patches to its driver.
The delays of a floor's update are estimates. Each row adds to the one above.

| Change | p99 of seeds 1, 2 and 3, ms | Refused |
|---|---|---|
| Before | 444, 211, 178 | 9 to 20% |
| A search repeats only the requests of the raised shards, and a batch has the highest of its floors | 434, 137, 217 | 0 to 7% |
| A fence asks a peer last whose eviction is pending | 368, 174, 138 | 0 to 5% |
| A read of the floors includes the logged updates, and runs no fence | 54, 38, 43 | 0 |
| At most five updates a second, after a burst of eight | 45, 38, 40 | 0 |

The read without a fence alone gave 100 ms for seed 1. Without floors and fences, the loss costs 32 to 37 ms in runs of 3 s, and no fault 28 ms. The limit on updates delays a shard's first
write by up to 200 ms, and only when many shards need a floor.

| Other option | Verdict |
|---|---|
| One fence at a time for all waiting reads of the floors | 73 ms for seed 1, against 55 without any |
| Two updates a second | 47 ms against 48.5 for five, which is not worth 300 ms more for a write |
| Raise all floors when the eviction is issued | Not built. Each shard would fence until its first write. |
| Also let a replica answer below its floor if it is in sync in the issued epoch | Not built. After a restore of etcd, that epoch's number can be issued again without the replica. |
| Activate all evictions with the first | Not built. A shard without writes could no longer recover from any majority of its disks. |

## Why the answers stay current

The proof is for one shard at a time, and needs only that a request's floor is at least the one of a read that was sent after the search began. So the other shards' replies stay
valid, and the repeated request needs no second read. A threshold that came from a discarded reply is checked by the merge, like a guess.

An uncommitted update is a request of the controller, whose floor is safe whether or not it commits. Its version has the last position of the replica's log. If a later primary replaces
that entry, nothing becomes stable before that primary's epoch is activated, which changes the version. The seeded simulator covers the repeated scan, but not these
reads, because its floor shard is a register. They have unit tests and `tests/cluster/test_unfenced_scans.py`.

## Real processes

`tests/measure_search_tail.py` ran nine nodes in three zones with 200 shards and 20,000 passages, behind proxies with a round trip of 4 to 7 ms, at 200 searches/s and 35 writes/s. All processes shared four
cores of a Xeon whose load average was 70 to 100. The builds alternated, and the later one also has cheaper replies. The zone was paused, and the node killed. None of 1,800 checked answers was wrong.

| Worst p99 in 5 s, ms, three runs | Before | After |
|---|---|---|
| Before each event | 21 to 33 | 23 to 36 |
| A zone stops | 85, 66, 129 | 39, 34, 61 |
| A node is killed | 58, 58, 120 | 51, 32, 42 |
| It returns | 97, 164, 153 | 105, 73, 147 |
| 16 shards drift | 277, 128, 377 | 174, 200, 870 |

The loss of the zone caused 74,000 to 78,000 fences before, and 25,000 to 31,000 after. Most of the rest follow conflicts with writes, which so small a corpus makes common.

## The onset of a storm

A gateway heard of a drift with its next heartbeat, up to 200 ms later. Until then, each search asked the three replicas of every drifted shard in sequence. A search that excludes a shard for an
unreported drift now requests a heartbeat at once. With heartbeats patched into the simulator, p99 fell from 44, 45 and 43 ms to 32, 31 and 34. With immediate routes it is 30 to 32.
Trusting a gateway's own earlier refusals instead was not built, because it would leave out a repaired shard for 100 ms.

**That does not explain all of the real 119 ms,** and the table above shows no gain. There, the nodes' diagnoses of their drifted embedders took 42% of a node's and the gateway's time, and the four cores
were shared. The last run also refused 215 searches. The simulator drifts all replicas of a shard at once, and has no diagnosis. A real shard's last verified replica gets all of its searches for a moment, without a hedge.

## A node's return

It is not improved, and the cause of the one window of 62 ms at full size was not found. In the small cluster, the node's 66 replicas pass through their epochs within a second of its start, on the cores of
all other processes. A node of the full size has 13. A cold page cache after the power loss is an untested suspect.

## Exclusions in steady traffic

Nodes seemed to exclude 5,500 shards a second. The reply to a cancelled query, such as one that a hedge has overtaken, excludes all of its 12 or 13 shards, and nobody reads it.
`driftless_node_excluded_shards_total` no longer counts those. In the best run above, it fell from 1,869 to 1.
