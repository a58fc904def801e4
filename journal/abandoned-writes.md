# Abandoned writes

## Problem

A client sent a put to a paused gateway, timed out, repeated it elsewhere and then deleted the passage. When the gateway resumed
30 s later, it applied the put. The same happens if the gateway pauses after any check of its own, if its message to the primary
is delayed, or if the primary's digest check of the put finishes after that of the delete.

## Options

None of the rejected ones was built: each has a counterexample.

| Option | Why not |
|---|---|
| Check the client's socket before sending | The gateway can pause between the check and the send. |
| A deadline in the request | It compares the clocks of two machines. A relative timeout misses the time in transit. |
| Tombstones, and a version that the gateway read first | It changes the stored format, keeps traces of erased IDs, and protects only deletes. |
| Refuse a write if its ID was written since its ticket | A bulk batch with one busy ID can starve. |
| **Log in ticket order** (chosen) | |

The gateway takes a ticket from the primary, polls the client's socket, and sends the write. A write that begins after the
client left has a later ticket, so the abandoned one is logged first or is revoked. The primary keeps no state per ID, and
nothing is stored.

## Costs

- One more round trip for each batch.
- A gateway that dies with a ticket delays that shard's writes by 250 ms, once.
- A slow digest check delays the shard's later writes, which used to overtake it.
- A client that half-closes its connection after the request looks like one that left.

A client behind a proxy can time out while the connection stays open. For that case the gateway asks its own kernel how long
ago the request arrived, and refuses it after 10 s. A request that is delayed before it reaches the gateway's machine cannot be
told from a new one; `Idempotency-Key` and `If-Match` cover it.
