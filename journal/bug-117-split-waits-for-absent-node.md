# Bug 117: a split waited for a dead or removed node, or for a seal that was gone

## Found by

An independent tester (a model).

## How it showed

1. A node died as a split started, and the controller restarted. The children waited for that node, although the parent was rebuilt elsewhere.
2. Only a gateway knew of a split when etcd was restored. The children were placed on the cluster's initial nodes, which had been removed.
3. No `view` file had a split's switch when etcd was restored to before it. The retired parent stayed in the map, and its reads got 503.

## Cause

1. A new controller changes a shard only after a majority has reported a log, or all voters have reported. A child has no log before its first activation.
2. A shard without a record always took the initial placement.
3. The switch waits until the children report the parent's seal, which an open child no longer does.

## Fix

1. That wait protects writes of an epoch that etcd may have lost. A child has none while its parent serves and is not sealed, so it does not wait then.
2. A child without a record takes its parent's nodes.
3. A parent retires only after the switch, and a child opens only after that. Either stage now proves the switch, which the controller records again.

## Cost

None.

## Tests

`tests/cluster/test_inherited_split.py` for the first trigger. `child_that_only_a_gateway_knows_takes_its_parents_nodes` and
`open_child_proves_a_switch_that_etcd_has_lost` in `tests/unit/controller/shard_splits_test.cpp` for the others.
