# Bug 14.6: a default local cluster would have stopped after 825 days

**Found by** an independent tester of the fixes of bugs 3.7 and 3.11 (a model).

**How it showed.** With an expired `DIR/tls/member.crt`, `cluster up` said only that no controller was active.

**Cause and fix.** It issued a certificate only if there was none. Without `--tls`, the certificate lasts as long as its authority, ten years,
since the authority's key lies beside it anyway. `cluster up` renews an expired one, and restarts the processes. An expired authority is not
replaced: stop the cluster, and remove `DIR/tls`.

**Test.** `test_up_renews_an_expired_internal_certificate` in `tests/operations/test_local_cluster_safety.py`, which failed before the fix.
