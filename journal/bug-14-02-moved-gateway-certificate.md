# Bug 14.2: a moved gateway served its old cluster to a member certificate

**Found by** an independent tester of the fixes of keys and walls (a model).

**How it showed.** The gateway acknowledged writes in its old cluster while `/readyz` reported the mismatch.

**Cause and fix.** Only requests with an API key were checked. `authorize_request` checks every request except those for monitoring and recovery.
[bug-10-03-moved-gateway-serves-old-cluster.md](bug-10-03-moved-gateway-serves-old-cluster.md) has the details.

**Test.** `tests/operations/test_moved_gateway.py`. It was not run without the fix.
