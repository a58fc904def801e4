# Bug 20.2: `cluster up` does not upgrade a running cluster with `--tls`

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** `cluster up` resumes a running `--tls` cluster of an earlier release. It leaves the old processes running, and times out.

**Cause**, as read in the code. `start_cluster` stops the processes only to renew certificates or to move them to TLS.

**Open.** No fix has been attempted.

**Test.** None yet.
