# Bug 27.3: a node that crashed while it caught up was removed under its old `--lost` declaration

**Found by** an independent tester of replication and recovery (a model).

**How it showed.** A node that was declared lost started with a new disk, and crashed while it copied its shards. The controller removed it,
and an erasure ended while the new disk held deleted passages.

**Cause.** The flag lasts until all of the node's replicas serve, and the automatic removal looked only at the flag.

**Fix.** A node that has sent a heartbeat since the declaration is not removed automatically. Clearing the flag at that heartbeat would not
work: a shard that waits for an earlier process of that name needs the declaration while the new one runs.

**Cost.** The operator has to remove such a node.

**Test.** `LostNodesTest.keeps_node_that_has_run_since_its_declaration`.
