# Bug 34.6: a move withheld the eviction of its stalled source

**Found by** an independent tester of replication and recovery (a model), as a lead from reading the code.

**How it showed.** A draining node had the only verified replica of a shard, because the others were down or had drifted. Its disk then hung.
The controller issued no epoch, and writes had not resumed after 38 s.

**Cause.** The planner evicts such a source by removing it, and the controller withholds every configuration that lacks a searchable replica.

**Fix.** It no longer withholds the removal of a member that the primary reports as stalled, unless the shard has one replica.

That alone did not help: the epoch was issued, but its activation was withheld by the same rule. So the rule now applies only to the decision
that takes the replica out of the members.

**Cost.** The shard is missing from searches until another replica is verified, even if the source recovers sooner. The source keeps its
copy until it has handed over its texts.

**Test.** `tests/operations/test_stalled_move.py`.

**Simulator.** `simulate --suspend-repairs` has this fault. Without the fix, 21 of 1,000 seeds fail, and so does
`Availability.move_awaits_a_searchable_replica_only_until_its_source_stalls`.
