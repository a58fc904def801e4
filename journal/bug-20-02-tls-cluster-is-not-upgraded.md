# Bug 20.2: `cluster up` does not upgrade a running cluster with `--tls`

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `cluster up` resumed a running `--tls` cluster of an earlier release. It left the old processes running, and timed out.

**Cause.** `start_cluster` stopped the processes only to renew certificates or to move them to TLS, which a `--tls` cluster does not need.

**Fix.** It also stops them if `cluster.json` has version 1. Only `cluster up` raises that version, after the stop, so a `cluster start` in
between does not hide the old processes. Comparing executables instead would have restarted a cluster after every rebuild or copy of the binary.

**Cost.** The first `cluster up` of this release restarts the cluster.

**Test.** `test_up_restarts_a_running_tls_cluster_of_an_earlier_release` in `tests/operations/test_local_cluster_safety.py`.
