# Bug 1010: a search aborted its gateway while a shard had no replicas

## Found by

An independent tester (a model). 0.3.0 has it too.

## How it showed

Every gateway died at its next search, after a restore of etcd to before a split whose children's nodes were down, or during the first placement of 400 shards.

## Cause

Such a shard's route is empty. `ShardRoute::has_majority_without` computed a majority of zero for it, so the search tried to choose one of no nodes.

## Fix

An empty route has no majority. The shard is excluded as unreachable, and the answer is partial. The other users of a route only iterate over its replicas.

## Cost

None.

## Tests

`a_shard_without_replicas_is_excluded`. The tester's script got 1,542 partial answers, and no gateway died.
