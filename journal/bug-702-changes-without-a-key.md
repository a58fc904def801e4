# Bug 702: an applied wall change was reported as not applied, or applied twice

## Found by

An independent tester (a model).

## How it showed

After a lost reply, `delete_wall` and `declare_field` raised `UnavailableError` although they were applied. A retry deleted a wall that another administrator had set again.

## Cause

The Python client took every request without an idempotency key for a read. The TypeScript example left the key to each call.

## Fix

A request now says whether it is a change without a key. Walls and declarations are sent at most once: the first lost reply or 5xx raises `UnknownOutcomeError`.
Splits, erasures, backups, restores and the end of an upgrade are still repeated, and raise that exception if they fail after they may have started. The TypeScript
example has a middleware that adds the key.

A proxy could still deliver such a request late, and `schema set` still repeated its own. From cluster version 2 on, walls and declarations therefore record the outcome of a keyed request in the step
that commits it: the etcd transaction of the last wall, or the compare-and-set on shard 0. A cancellation records itself in the same place. The Python client cancels a change with an unknown outcome before
its next one of that kind. It first reads the cluster version, because a gateway of 0.3.0 would carry out the cancellation. For the same reason it still sends each change once.

| Rejected unbuilt | Reason |
|---|---|
| Read the state before a retry | It cannot tell a change that was not applied from one that was applied and reverted. |
| Use a shard's request records for walls | A wall can be stored while any shard is down, and the record would not commit together with it. |
| Make each change conditional on a revision | It needs a read before each change, and a second rule for clients. |

## Cost

The caller must repeat a change of a wall or a declaration after a 5xx, also that of an unready gateway. A keyed change of walls takes one more read of etcd, and leaves a key there for 8 days.
The schema's state grows by up to 2 KiB.

## Tests

`tests/api/test_keyed_commands.py`, `SchemaSimulationTest`, `tests/client/test_unkeyed_changes.py` and `tests/client/test_typescript_client.py`.
