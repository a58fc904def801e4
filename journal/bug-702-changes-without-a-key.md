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

Considered and not built: reading the state before a retry cannot tell a change that was not applied from one that was applied and reverted. Keys for walls and
declarations would allow retries and cancellation, but need a new record in etcd and in the log. Until then, a proxy that holds such a request can deliver it late.

## Cost

The caller must repeat a change of a wall or a declaration after a 5xx, also that of an unready gateway.

## Tests

`tests/client/test_unkeyed_changes.py` and `tests/client/test_typescript_client.py`.
