# Bug 26.5: the drain of a node with a hung disk never ended

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `fsync` blocked on a draining node. All shards had three verified replicas elsewhere within seconds, but `nodes drain --wait`
went on waiting, and printed no reason.

**Cause.** Since bug 12.4, a running node counts a moved replica until it has deleted it, which needs its disk. The reasons of a blocked
drain covered only shards that still named the node.

**Fix.** Once no shard has named a draining node for the rebuild timeout, it is judged like a dead one. The drain ends if the shards' replicas
have found their texts intact, and otherwise names the shard. Only printing a reason would have left the operator to guess whether the disk is needed.

**Cost.** Such a drain can end while the node still has the moved replicas' files. An erasure waits for the node until it is removed.

**Test.** `test_drain_ends_although_the_disk_of_its_node_blocks` in `tests/operations/test_replica_moves.py`.
