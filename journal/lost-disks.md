# Old disks, lost disks and needless evictions

## Problems

1. Two nodes that restarted from copies made in the current epoch formed a majority whose logs reached the epoch's no-op. The shard
   recovered from them, and full answers lacked acknowledged writes although the third disk had them.
2. A replica that was away for 3 s was evicted from an idle shard. If a second was then lost and the third restarted, the recovery
   needed two in-sync disks and had one, although two disks held everything.
3. Where only the operator knew that a disk was gone, no command said so.

## Recording commit positions

| Option | Verdict |
|---|---|
| Record each commit in etcd before it is acknowledged | Closes the gap, but puts etcd on the write path. Not built. |
| Wait for all voters after a restart | Stops a shard whose third node is dead. Not built. |
| A field of the shard's configuration | Each update would go to the nodes and be synced to their `view` files. Not built. |
| **One etcd record for all shards, from the heartbeats** | Chosen. Two transactions a second under writes, and none when idle. |

The record lags by up to 700 ms, and by any time without a controller. For that gap the configuration lists its latest recoveries. A
replica that has applied position p of an epoch before a recovery whose no-op is at or before p has writes that the recovery dropped.
Both branches may then hold acknowledged writes, so neither is chosen automatically: the shard stops, and keeps both.

`--lost` does not override the recorded position. A log that provably lacks acknowledged writes would bring deleted passages back.

## Evicting only for a write

The first idea was to keep the configuration until the primary reports a waiting write. But a dead primary reports nothing, so
gateways would have had to tell the controller of failed writes. Instead the evicting epoch is planned and prepared as before, and only
its activation waits. Reads and recoveries use the last activated epoch anyway, and the new primary can already log writes. The first
write pays one heartbeat and one etcd transaction: under 30 ms in the simulator.

Three things relied on prompt eviction. A corrupt node rebuilds only replicas that are out of sync, so it now reports its corruption.
Upgrades proposed their entries only on an activated primary. And the no-ops of 128 unactivated epochs would fill the proposal window,
so a full window counts as a waiting write.

## What the tests found

A declaration changed only the node's record, and no shard was planned again. The simulator missed that, because it edits etcd and starts
a new term; the cluster test found it. The same test later showed that gateways still expected two replicas of a shard that had one voter left.

Two of 10,000 simulator seeds dropped three voters at once. A declaration ended only when the returned node had caught up on all its shards,
so a partition before that made an in-sync disk count as gone. It now names the node's incarnations, and ends for each shard with the
activation that names another.
