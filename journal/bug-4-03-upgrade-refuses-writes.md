# Bug 4.3: upgrades refused puts

**Found.** An independent tester of drift and upgrades (a model) saw 5 to 78 replies of 429 in each upgrade, and 503 for every put once the
nodes lost the controller in `retiring`.

**Cause.** A node unloads the old model before its shards log the retirement, and called that overload, which a single put does not retry.
The controller also counted a replica without a report as having retired the space, so gateways stopped sending a digest that the replica
demanded.

**Fix.** A missing model is a space mismatch, which the gateway retries. The controller forgets a space only when a majority of each shard
reports, and none of the reports has it.

**Cost.** An upgrade stays in `retiring` while a shard has no reporting majority.

**Tests.** `test_upgrade_refuses_no_put` in `tests/drift/test_upgrade_faults.py`, and
`UpgradePlanTest.keeps_previous_space_while_nodes_do_not_report`.

The tester's script still failed now and then, for [another cause](bug-47-01-failover-that-only-gateways-know.md).
