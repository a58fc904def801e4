# Bug 1.10: unreadable state files counted as absent

## Found by

Independent testers of the core and of the tools (models).

## How it showed

One read error of `view` and a later restore of etcd gave wrong full answers. One read error of `keys` let a gateway serve without a key.
One flipped bit in `cluster-id` let a controller create a second cluster in an empty etcd.

## Cause

Missing, damaged and unreadable files all loaded as empty, and the next write replaced them.

## Fix

- A read error fails the start, and leaves the file alone.
- With a damaged `keys`, a node answers no poll until a controller has sent the keys.
- A damaged or missing `cluster-id` is restored from the header of `view` or `keys`. If it is damaged and they are too, a controller may
  join an existing cluster, but creates none.
- A damaged `view` needs no rule of its own. A node with a log shows its epoch by the log, and one without [confirms
  nothing](bug-1-08-empty-replica-confirms-restored-etcd.md).

## Cost

A transient read error costs one restart of the process.

## Tests

`test_node_does_not_start_without_reading_its_state_file` and `test_damaged_cluster_id_creates_no_second_cluster` in
`tests/operations/test_etcd_restore.py`, and `tests/unit/membership/key_replica_test.cpp`.
