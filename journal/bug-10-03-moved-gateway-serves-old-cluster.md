# Bug 10.3: a moved gateway served its old cluster

An independent tester of the operator's procedures (a model) restarted a gateway with a new cluster's `--controllers` and its old data
directory, while the old nodes still ran. Puts got a 200 and were absent from the new cluster, a deleted passage was returned, and a revoked
key worked.

The gateway reached no controller of its own, and fell back to its stored routes. It knew of the mismatch, but only `/readyz` checked that.

The check of the key lease, which precedes every request for data, now fails with a 503 in that state too. The cost: a gateway without a
controller of its own stops serving once a controller of another cluster has answered at one of its `--controllers` addresses.

The test is `test_gateway_with_the_controllers_of_another_cluster_does_not_serve_its_old_one` in `tests/operations/test_replaced_cluster.py`.
