# Bug 4.13: a useless connection was never replaced

**Found by** an independent reviewer of the design (a model), and an independent tester who tried other products' published failures (a model).

| How it showed | Cause | Fix |
|---|---|---|
| Three nodes restarted with each other's IP addresses, and DNS followed later. All shards stayed `recovering`. | A connection was kept under its DNS name, and no greeting named a process. | A call's address is `NAME@HOST:PORT`. The greetings carry the expected and the actual name, and both sides close the connection if they differ, before any request runs. |
| A proxy acknowledged a gateway's bytes without forwarding them. Every put got a 503 until a restart. | Only TCP could declare a connection dead. | A caller probes a silent connection every 2 s, and closes it after six unanswered intervals. |
| The first address of a name dropped packets, and the second was never tried. | One timeout covered all addresses. | The next address is tried after 250 ms, and the first connection wins. |

The name check is also what keeps one process from answering for two in a key quorum, an erasure or a Merkle comparison (bugs 1.6, 3.3 and
3.9). It does not tell apart two processes with one name: messages carry an incarnation for that.

Two simpler rules for silence were not built. Closing a connection whenever a call times out would fail the other calls of a peer that is
only slow, and would never notice a link that carries only notifications, as replication's do. Letting the server close silent connections
too would give a gateway that was paused failures from healthy nodes. For the same reason the caller counts its timer's intervals and not
time. The server answers any input and not only probes, because a probe can wait behind a large request on a slow link.

**Cost.** RPC frames have version 5. An idle connection carries a greeting in each direction every 4 s. A call to a process that is paused
for over 12 s fails as unavailable, where it would have waited for its own timeout.

**Tests.** `tests/deployment/test_connections.py` and `test_second_address_is_tried_if_the_first_is_silent` in `tests/deployment/test_dns.py`,
which failed before the fix, and two cases of `tests/unit/rpc/rpc_test.cpp`.
