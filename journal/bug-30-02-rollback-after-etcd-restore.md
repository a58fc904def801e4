# Bug 30.2: a rollback after a restore of etcd succeeded without an effect

**Found by** a reader of the code (a model), and reproduced on real processes by its fixer (a model).

**How it showed.** etcd was restored to before an upgrade from model A to B. An upgrade back to A got a 200 with no target, as if A were active.
B was still the cluster's model, and the nodes that knew so would have reported it later.

A restore alone did not show it: six runs that sent the request every 10 ms from the restart on all started a real rollback. It took a node that
had missed the upgrade, one with an empty disk, a stopped third one, and a controller and gateway that did not know of B either.

**Cause.** A command on the model waits until a majority of each shard has reported, because one of them knows of any switch. A node with an
empty disk counted toward that majority.

**Fix.** While a voter has neither reported nor been declared lost, only replicas with a log count, as for a shard's configuration.

**Cost.** In that state, starting or aborting an upgrade gets a 503.

**Test.** `test_rollback_awaits_a_node_that_knows_the_upgrade_that_etcd_has_lost` in `tests/drift/test_upgrade_faults.py`. The seeded simulator
has no model upgrades.
