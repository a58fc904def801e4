# Bug 10.3: a moved gateway served its old cluster

An independent tester of the operator's procedures (a model) restarted a gateway with a new cluster's `--controllers` and its old data
directory, while the old nodes still ran. Puts got a 200 and were absent from the new cluster, a deleted passage was returned, and a revoked
key worked.

The gateway reached no controller of its own, and fell back to its stored routes. It knew of the mismatch, but only `/readyz` checked that.

The check of the key lease, which precedes every request for data, now fails with a 503 in that state too. The cost: a gateway without a
controller of its own stops serving once a controller of another cluster has answered at one of its `--controllers` addresses.

The test is `test_gateway_with_the_controllers_of_another_cluster_does_not_serve_its_old_one` in `tests/operations/test_replaced_cluster.py`.

## The mismatch was forgotten at a restart

An independent tester of this fix (a model) restarted the gateway while the new controller was down, and it acknowledged a put in the old
cluster again (bug 12.5). The mismatch was only in memory. It was also never seen if the new controllers had certificates of another
authority, because the handshake failed first.

The gateway keeps the file `controllers`, with the addresses at which its own cluster last answered, and those at which another cluster or
authority has answered since. It refuses requests if one of its addresses is foreign, or if all are new. Only a direct answer of its own
controller ends that. The cost: a gateway whose addresses have all changed needs a controller once, even if they are its own cluster's.

A gateway cannot notice that an unchanged address leads to another cluster until something answers there. A directory of an earlier release
has no such file, so its first list is trusted. The tests are in `tests/operations/test_moved_gateway.py`.

An independent tester of access control (a model) found that a member certificate, which needs no key lease, skipped the check (bug 14.2).
The authorization of each request makes it, except for the requests for monitoring and recovery.
