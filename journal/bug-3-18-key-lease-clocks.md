# Bug 3.18: the key lease relied on two assumptions about time

**Found by** the author of the first lease, in [key-lease.md](key-lease.md). Neither case had been reproduced.

**A restore of etcd within 10 s.** A gateway vouched for a controller's table for 10 s after its last renewal, but a revocation waited only 3 s
for that gateway. Both intervals are now the same 4 s, and a change checks at its end that the controller's period has not changed. Point 5 of
the [safety argument](bug-3-03-revoked-key-keeps-working.md#safety-argument) covers it.

**A stopped monotonic clock**, as in a suspended machine. The lease now also ends by the wall clock. A wall clock that jumps ahead by 3 s costs
503s until the next renewal, 250 ms later.

**Still open: all clocks stop**, as in a virtual machine that is frozen and resumed without a correction of its time. The gateway then accepts the
key until it reaches another process, and for at most 3 s. No lease can prevent that, because the gateway's state after the pause equals its state
before it. The alternatives are a quorum round trip for every request, or a revocation that fails while any gateway is unreachable. The first makes
each search wait for the control plane, and the second lets a crashed gateway block revocations.

In detail, take a gateway G that is frozen just after a renewal, with its clocks, and gets a request with key K when it continues. In one
execution the freeze is brief and K is valid. In the other it lasts 5 s, during which the revocation of K is acknowledged. Until G receives a
message from another process the two are identical, so it either asks before every answer, or accepts K in both.

A narrower remedy was considered and not built. Every passage that G returns comes from a node, so replies could carry the node's clock, and a
jump against G's own would end the lease. That would leave only the requests that G answers by itself, such as the test's. It needs a clock in
every RPC frame and a trusted offset for each new connection, and it fails if the nodes are frozen with G, as on one virtual machine. So it
would shrink the exposure without closing it. A G that reaches a node or a controller learns of the revocation at its next poll, within about 1 s.

**Tests.** In `tests/security/test_key_quorums.py`: `test_gateway_that_missed_a_revocation_does_not_verify_a_restored_etcd`, and
`test_lease_ends_while_the_monotonic_clock_is_stopped`, whose second case is expected to fail.
