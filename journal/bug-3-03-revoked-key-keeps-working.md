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

## Still open: less availability than `183e2a3` promised

That release promised a lease from a controller or half of the nodes, and that a member certificate works without one. Three cases get a 503
instead. Each has an expected-failure test.

| Case | Why it stays | Test |
|---|---|---|
| The half includes a node that restarted without a controller. | The gateway sees the same replies as in `test_revocation_holds_with_an_outdated_disk`. An even number of voters would allow a little more within the fault model, but with two voters one old disk would then revive a key. | `test_half_of_the_nodes_renew_a_lease_although_one_has_restarted` |
| A controller returns after over 4 s, while most nodes are down. | Another controller may have acknowledged a revocation meanwhile, and etcd may have been restored since. | `test_returning_controller_renews_a_lease_without_the_nodes` |
| A member certificate puts a passage. | The put could remove a wall that the gateway does not know. One that creates a passage or keeps its metadata would be safe, but the shard would have to decide that, which was not built. | `test_member_certificate_can_put_without_a_lease` |

## Tests

`tests/security/test_key_quorums.py` and `tests/unit/gateway/key_quorum_test.cpp`. The seeded simulator has no gateways and no keys.
