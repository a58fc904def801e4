# Bug 10.5: a controller of a replaced cluster deposed the new cluster's leader

**Found by** an independent tester of the operator's procedures (a model).

**How it showed.** A new cluster used a new etcd at the old address while the old controller still ran. Its tenure ended every 5 s.

**Cause.** A controller wrote the leader key first, and compared the cluster's ID only when it loaded the records.

**Fix.** A campaign compares the ID before it writes the key. The load still compares it, since a cluster can be created in between. A standby
also ignores the nodes of another cluster when it counts those that cannot reach the leader.

**Cost.** One more read of etcd before a takeover.

**Test.** `test_controller_of_a_replaced_cluster_does_not_depose_the_leader` in `tests/operations/test_replaced_cluster.py`.
