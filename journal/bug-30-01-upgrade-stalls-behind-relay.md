# Bug 30.1: an upgrade stalled while a gateway reached only the nodes

**Found by** a reader of the code (a model), and reproduced on real processes by its fixer (a model).

**How it showed.** A gateway that reached neither a controller nor another gateway never got the new model, so the upgrade stayed in `preparing`.

**Cause.** Its heartbeats went through a node, so the controller counted it as alive and waited for it to load the model. Nodes learn of a
model only after every live gateway has loaded it, so no process that it reached had the file.

**Fix.** A node that lacks a requested bundle forwards the request to the active controller, as it does with heartbeats. Ignoring such a gateway
would have made the shards refuse its writes during the upgrade.

**Cost.** A model's bytes can cross the network twice. The node keeps no copy.

**Test.** `test_upgrade_ends_while_a_gateway_reaches_only_the_nodes` in `tests/drift/test_upgrade_faults.py`.
