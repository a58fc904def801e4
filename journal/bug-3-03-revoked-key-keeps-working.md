# Bug 3.3: a revoked key kept working after its revocation had succeeded

**Found by** four independent testers (models): of the gateway, of client histories, of the operator's tools, and a design reviewer.

## How it showed

| Trigger | Cause |
|---|---|
| The cluster grew or replaced nodes while a gateway was stopped or cut off with old nodes. | Each gateway counted quorums over the hosts in its own view, so a reader's half and a writer's majority were of different sets. |
| One node started from an outdated disk, on the side of a cut-off gateway. | The one node that the quorums shared had forgotten the revocation, and still counted. |
| A node restarted at another node's address. | It answered for both. The RPC layer's recipient check fixed this. |
| Two gateways had one name or one advertised address. | Lease holders were known by name and address, and the controller listed none. |

## The fix

[key-lease.md](../docs/internals/key-lease.md) describes the new protocol. The voters became a record of the key table, and change by joint
consensus. A restarted node counts only once it has caught up. Lease holders are known by process. One paged exchange replaced three ways to
move keys, so a gateway now learns a change from the nodes, where it used to answer 503 until a controller returned.

## Safety argument

Claim: if a change C is acknowledged, with its step 5 at time t, then every gateway that has a lease after t has C. The argument is an
induction over renewals, for the stronger claim that a gateway has C if its last renewal began after t - 4 s.

1. **Renewal by the nodes, with the voters for which C was stored.** The quorums share a node N. If N answered the renewal after it stored C,
   the exchange gave C to the gateway. If before, N listed the gateway, which then confirmed C under its period ID, or the writer waited 4 s.
   If N restarted in between, the writer waited until N was 4 s old.
2. **N lost C with its disk.** N counts again only after one of two events. An exchange with a controller gives it C, because C was in etcd
   before it was on any node. A quorum that does not rely on N, and that begins 4 s after N's start, finds C, because all replies of C's
   majority lie within 4 s. With all voters, the quorum includes one of the majority whose disk is intact.
3. **The gateway has older voters.** Each set was dropped only after a majority of it stored its successor. By 1 and 2 the gateway learns of
   the successor, and a poll during which the voters change grants nothing. That repeats up to the set of C. The leases that a dropped set
   had granted are covered by a wait of 4 s after the drop.
4. **The gateway has newer voters.** While both sets are listed, it needs half of the old one. The old one was dropped only after a majority of
   the new one had synced the whole table, and the controller compared that table's digest with its own, which had C.
5. **Renewal by a controller.** In the period of step 5, the controller has C and has listed its earlier holders. An earlier period ended at
   least 4 s before t: the later one wrote `keys-revision`, and every reply follows a read of that key. If a restore hides that write, the
   earlier controller has a gap of 4 s in its reads, which ends its period too. A later period is verified only by a gateway whose renewal
   began after t - 4 s, and which therefore has C and has given it to etcd.

The argument assumes that 3 s on one of a gateway's two clocks are at most 4 s on the writer's, that fewer than half of the voters have
outdated disks, that etcd is not restored while a voter's disk is outdated (2), and that nodes which the operator removed have stopped (3).

## Designs that were dropped

| Design | Why |
|---|---|
| Readers use only the old set until it is dropped | Its nodes may never hear of the drop, and would grant leases without end. |
| Any gateway with a lease verifies a restarted node | During step 4, a gateway that lacks C still has one. |
| Every change waits out all leases | It needs no holder lists, but costs 4 s for each key, and 6 minutes for an import of 9,000. |
| Keys in a shard's log | One unavailable shard would stop every request. |

## What it costs

- Without a controller, a restarted node does not count toward the half until another quorum has verified it. No protocol avoids this: with
  the controller and one of three nodes gone, a node with a current disk and no revocation looks exactly like one whose old disk hides a revocation.
- A change waits 4 s for an unreachable gateway, instead of 3 s, and up to 4 s after the start of a node or a controller's tenure.
- With most nodes down, a gateway keeps its lease across a controller outage of 4 s, instead of 10 s.
- Keys can be changed only once the shards are placed.

## Less availability than `183e2a3` promised

That release promised a lease from a controller or half of the nodes, and that a member certificate works without one. Three cases got a 503
instead. One is fixed, and the other two contradict the promise that a revocation holds.

### Fixed: a put with a member certificate

The put could remove a wall that the gateway does not know. Without a lease, its batch now has `protects_all_fields`, and the shard skips a put
that omits any stored field. What remains is safe under every wall. A document write keeps the stored fields anyway.

**Cost.** Three requests depend on the actual walls, so they are still refused without a lease: a put that omits a stored field (409), a file
that may be a copy of a stored document (409), and the continuation of an interrupted document request (503). `Wall-Removal: allow` admits them.
The tests are `test_member_certificate_can_put_without_a_lease` and `test_member_certificate_can_write_documents_without_a_lease`.

### No fix exists for the other two

Take gateway G, nodes N0 to N2 and a key K. Each proof gives two executions within the fault model in which G and the processes that it reaches
have the same state and get the same messages, so G answers the same in both. In the first it should accept K, and in the second it must not.

**Half of the nodes, one of which has restarted** (`test_half_of_the_nodes_renew_a_lease_although_one_has_restarted`).

1. The controller, N1 and N2 stop. N1 starts again from its disk.
2. G and N0 are cut off. The controller, N1 and N2 acknowledge the revocation of K, as they must, since they are a majority. They then stop,
   and N1 starts from a copy of its disk from the time of the cut, beside G and N0.

A quick restart does not tell them apart: the revocation can be stored before the restart, and acknowledged after it. Requiring all nodes for a
revocation would remove the second execution, but one stopped node would then keep a key alive.

**A controller that returns while most nodes are down** (`test_returning_controller_renews_a_lease_without_the_nodes`).

1. The controller, N1 and N2 stop. The controller starts again after more than 4 s.
2. G and N0 are cut off. The others acknowledge the revocation, and stop. etcd and the controller's directory are restored to the time of the
   cut, and the controller starts beside G and N0.

Trusting the controller's own `keys` file would help only where that disk is never restored and no other controller exists, which a gateway
cannot check.

## Tests

`tests/security/test_key_quorums.py` and `tests/unit/gateway/key_quorum_test.cpp`. The seeded simulator has no gateways and no keys.
