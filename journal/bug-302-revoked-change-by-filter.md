# Bug 302: the change by filter of a revoked key went on

## Found by

An independent tester (a model).

## How it showed

After its revocation had returned, a key deleted another 346,700 of 400,000 passages.

## Cause

The nodes carry out a change, and did not know whose it was. The revocation waited only for writes that a gateway had yet to send.

## Fix

A change names its key and its request's ID in the audit log. Before each step, the primary looks the keys of all running changes up in its own copy of the key table, and logs the end
of a revoked one instead. The revocation polls the shards until none runs, and names the requests that were ended.

If the gateway sent the stop, a shard that was down during the revocation would continue the change afterwards. With the primary's check, it stops as soon as that node has the revocation.
Until then it can take steps, so the reply lists such shards in `unconfirmed_shards`. Failing the revocation instead would make every revocation depend on every shard.

## Cost

It needs cluster version 2. A revocation reads each shard once more, and takes 5 s longer while a shard does not answer.

## Tests

`test_revocation_stops_and_names_a_running_update`, and the simulation of changes by filter.
