# Bug 3.18: the key lease relied on two assumptions about time

**Found by** the author of the first lease, in [key-lease.md](key-lease.md). Neither case had been reproduced.

**A restore of etcd within 10 s.** A gateway vouched for a controller's table for 10 s after its last renewal, but a revocation waited only 3 s
for that gateway. Both intervals are now the same 4 s, and a change checks at its end that the controller's period has not changed. Point 5 of
the [safety argument](bug-3-03-revoked-key-keeps-working.md#safety-argument) covers it.

**A stopped monotonic clock**, as in a suspended machine. The lease now also ends by the wall clock. A wall clock that jumps ahead by 3 s costs
503s until the next renewal, 250 ms later.

**All clocks stop**, as in a virtual machine that is frozen and resumed without a correction of its time. No lease can prevent that the gateway
accepts the key, because its state after the pause equals its state before it.

In detail, take a gateway G that is frozen just after a renewal, with its clocks, and gets a request with key K when it continues. In one
execution the freeze is brief and K is valid. In the other it lasts 5 s, during which the revocation of K is acknowledged. Until G receives a
message from another process the two are identical, so it either asks before every answer, or accepts K in both.

But every passage that G returns or writes involves a reply from a node, after which G checks the key again. So that reply can tell it.

| Option | Verdict |
|---|---|
| A quorum round trip for every request | Rejected. Each search would wait for the control plane. |
| A revocation that fails while any gateway is unreachable | Rejected. A crashed gateway would block revocations. |
| Replies carry the node's clock | Rejected. It needs a trusted offset for each connection. |
| Requests carry the key revision, and a revocation fences every shard's log | Rejected. Every read path would need the check, and a shard that accepts no writes would either block revocations or stay unfenced. |
| **Every RPC frame announces its sender's key revision** | Chosen. It is one rule in the lease, for all requests. |

The announcement lags by 1 to 2 s. Without that, each key change would end the lease of every gateway that hears from a node before it has the change.

**Cost.** 8 bytes in each frame. A gateway that takes over a second to fetch a change answers 503 until it has it.

**What remains,** in the fault model: requests that G answers by itself, such as a list of the keys, and nodes that were cut off from the revocation too.

**Tests.** In `tests/security/test_key_quorums.py`: `test_gateway_that_missed_a_revocation_does_not_verify_a_restored_etcd`,
`test_lease_ends_while_the_monotonic_clock_is_stopped`, and `test_revoked_key_reaches_no_passage_after_all_clocks_were_stopped`. Before the fix, the last one's get, search and
put all succeeded.
