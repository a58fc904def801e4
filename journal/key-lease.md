# Leases on the API keys

This is the first design. [Bug 3.3](bug-3-03-revoked-key-keeps-working.md) led to the present one.

## Problem

Three scripts showed that the scheme in [access-control.md](access-control.md) failed open.

| Case | Cause | Before | After |
|---|---|---|---|
| A gateway is paused while the first key is created | An empty table never expired. | Requests without a key were served. | 0 of 4 accepted |
| etcd is restored, and the nodes start last | The controller's table was trusted once no *live* member knew a newer one. | A revoked key created an admin key. | 503 |
| The control plane restarts in a minority partition | The list of gateways was soft state, so the cut-off one was not reported. | `key revoke` succeeded silently. | It exits 1, and names the nodes. |

The common cause: any one process could confirm a table, while a change had to reach none.

## Options

Only the last was built. The others fail a requirement by construction.

| Option | Why not |
|---|---|
| A lease from the controller only | A healthy cluster would stop with its control plane. |
| Nodes check a key revision in each request | It covers neither admin routes nor nodes that missed the change, and touches every message. |
| Register the gateways in etcd | It completes the list, but a restored etcd forgets entries, and retired gateways stay listed. |
| Always poll a majority of the nodes | 400 calls per gateway and renewal, and no `status` once most nodes are dead. |
| Quorums of nodes, with the controller as their delegate (chosen) | |

A restriction is synced on a majority of the nodes, and a lease needs half of them, so the two sets intersect. A gateway with
such a lease sends its table's digest to the controller, which then renews leases alone for as long as it reads etcd without
a gap of 10 s. Normal operation thus takes one call per gateway and renewal, where the old scheme took four.

Polls compare digests, because revisions come from the clock: one change after a restore lifts etcd's revision above that
of a node which holds a lost revocation. One node with another table vetoes a lease, since the agreeing ones may have old disks.

## What remains

- In the third case the cut-off gateway still answered 20 of 20 searches with the key, whose revocation had been refused. It
  holds most nodes, so to it the partition is a controller outage.
- Safety here uses clocks, unlike replication: the monotonic clock for 3 s, and the assumption that a key change, a restore
  of etcd and the loss of every process that knew the change do not fit into 10 s.
- Quorums are over the nodes that host replicas in a gateway's last view. The first version counted every registered node, so
  that drained and stopped ones could deny a healthy cluster its lease. A gateway that stays cut off together with half of
  its nodes, while the replicas move to others, can miss a change.
