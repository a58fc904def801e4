# Bug 903: a restore of etcd undid the reset of all keys

## Found by

An independent tester (a model).

## How it showed

After a snapshot of etcd, a revocation and the manual's reset of all keys, a restore of that snapshot made the revoked key valid again.

## Cause

The tables of the controller and the members merge by union. The reset deletes the revocations too, and left nothing that tells the old keys from the new ones.

## Fix

From cluster version 2 on, the first key of an empty table starts a generation, which is its revision. Later keys inherit it. Every table refuses the keys below
its highest generation, so a gateway does so as soon as it merges them. The controller then revokes them, which makes lists and exports agree. Of two records
with one name, the later generation wins.

The controller changes keys only once it has every acknowledged change, so an etcd that is merely empty starts no generation.

The snapshot's named walls still return, unless a new wall has the same name. They only hide, and can be deleted. A restore between the reset and the first new
key brings back the old keys, on a cluster that has none. Revisions come from the controller's clock, which must not have gone back to before the previous first
key.

## Cost

Ten bytes in each key's record.

## Tests

`tests/security/test_key_reset.py`.
