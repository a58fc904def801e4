# Bug 14.4: the move to internal TLS stopped a released local cluster

**Found by** an independent tester of the fix of bug 3.7 (a model).

**How it showed.** `cluster up` stopped a cluster that had `--gateway-argument=--insecure`, and its gateways then refused their arguments.
`cluster up --insecure` afterwards was refused, or waited without an end.

**Cause and fix.** The stored arguments were not checked. The command refuses that combination before it stops anything, and names
`--insecure`. Giving up an unfinished migration restarts the processes that it had started with TLS.

**Test.** `test_insecure_argument_stops_the_migration_before_it_begins` in `tests/operations/test_local_cluster_safety.py`, which failed before the fix.
