# Bug 37.4: one failed request made `restore` lock itself out

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A restore into a cluster without keys lost its first reply, or started before the cluster's controller. It installed the keys
without a temporary one, failed with a 401, and left the cluster closed.

**Cause.** `KeyInstaller::connect` took any failure of its single request as proof that the cluster has keys.

**Fix.** That request is retried, and only a 401 or 403 means that a key is needed. Any other error ends the command before it changes anything.
The request for the cluster's model is retried too.

**Cost.** None. A wrong URL still fails at once, at `/healthz`.

**Test.** `test_restore_survives_lost_replies_around_its_temporary_key` in `tests/backup/test_keys.py`, which failed before the fix.
