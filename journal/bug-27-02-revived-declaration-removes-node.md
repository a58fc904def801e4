# Bug 27.2: a revived `--lost` declaration removed a stopped node, and an erasure skipped it

**Found by** an independent tester of replication and recovery (a model).

**How it showed.** A node that had been declared lost returned with a new disk, and later stopped. etcd was restored to the time of the
declaration. The controller removed the node by itself, and `erase --wait` succeeded while its disk held the deleted passages.

**Cause.** The controller removed every dead node that had the flag and no replica. See [bug 27.1](bug-27-01-revived-lost-declaration.md).

**Fix.** It removes a node by itself only in the tenure in which the declaration was given. Looking for a newer incarnation in the recovered
configurations was rejected, because a configuration no longer names a node whose replica has moved.

**Cost.** After a change of the controller, the operator has to remove the node. Until then `status` lists it, and an erasure waits for it.

**Test.** `test_erasure_awaits_a_node_whose_declaration_a_restore_has_revived` in `tests/cluster/test_ended_declaration.py`.
