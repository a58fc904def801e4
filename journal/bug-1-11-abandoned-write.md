# An abandoned put undid its client's later delete

**Found by** the developers, who left it as a caveat of P7. Independent testers of the clients and of recorded histories (models) reproduced it.

**How it showed.** During a partition, a put of the Python client timed out. The same client then deleted the passage, and the passage reappeared.

**Cause.** The client closed its socket gracefully, so its kernel retransmitted the put before the close. A proxy that holds a request has the same effect.
The gateway can drop a write only once the close has reached it.

**Fix.** Both clients set `SO_LINGER` to zero while a request is in flight, so a close or the death of the process discards what has not arrived. That
cannot recall a request that has left the machine. The Python client therefore remembers each write with an unknown outcome. Before a later write that
may touch the same passages, it sends that request again with `Cancel-Request: true`. The cluster records the request's identity and applies nothing, so
the original is a duplicate whenever it arrives. If the cancellation fails, the later write is not sent.

| Option | Verdict |
|---|---|
| Repeat the abandoned write before the later one | Not built. It would apply an old write over what other clients have written since. |
| Give each request a deadline | Not built. It makes safety depend on the clocks of clients and gateways. |
| **Reset the connection, and cancel by idempotency key** | Chosen. It needs no clock and no new stored state. |

**Cost.** The client keeps an abandoned request in memory until it has cancelled it. A change by filter may touch any passage, so it cancels every
abandoned write, and an abandoned one holds back the client's other writes until it is cancelled. Repeating a cancelled write gives a 412 or a 409.

**Still open, and why.** Take a put that is held on its way, and a later delete, neither of which has a key or a condition. The gateway receives the same
bytes at the same times as when a second client sends the put after the delete, and then it must apply it. No server can tell the two apart. The same
holds if the later write comes from another process, such as the next run of the command line, which does not know the abandoned key. The command line
repeats a request under its key for a minute, so there the request must be held for longer than that, or the command must be killed.

**Tests.** `tests/client/test_abandoned_writes.py`. `test_delayed_put_without_a_key_does_not_undo_a_delete` is expected to fail.
