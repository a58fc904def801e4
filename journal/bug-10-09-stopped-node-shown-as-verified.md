# Bug 10.9: `status` showed a stopped node as verified

**Found by** an independent tester of the operator's procedures (a model).

**How it showed.** A script followed the manual's rolling restart. `status` showed every replica as verified just after a node had stopped, so
the script stopped all three nodes.

**Cause.** The controller asks every member for a fresh report. After 200 ms, it used the last report of a node that had not answered.

**Fix.** It waits up to 400 ms for a node, and then shows that node's replicas as unverified. Routing does not change. A message from a stopping
node was rejected, because a killed node sends none. Waiting for the failure timeout was rejected too: after 1 s, the gateway answers from its
own, older copy.

**Cost.** Until a stopped node is declared dead, the state takes 200 ms longer. A node that is silent for 400 ms is shown as unverified once.

**Test.** `test_state_shows_no_replica_of_a_stopped_node_as_verified` in `tests/operations/test_controller_failover.py`.
