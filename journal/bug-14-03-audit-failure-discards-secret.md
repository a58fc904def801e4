# Bug 14.3: a failure of the audit log discarded the secret of a stored key

**Found by** an independent tester of access control (a model), in the fix of bug 3.5.

**How it showed.** The audit log's disk filled up during the creation of an admin key. The 503 had no `secret`, but the key existed, so the last
usable admin key could be revoked.

**Cause.** When the outcome cannot be recorded, the router replaces the whole response with an error.

**Fix.** That error keeps the `secret`, through the function that builds the other errors of a creation. A secret discloses no passage, and every use
of it needs an audit line of its own.

**Cost.** The log may then have only the creation's intent, which names the caller but not the new key. `driftless key list` shows the key.

**Test.** `test_stored_key_keeps_its_secret_if_its_outcome_cannot_be_recorded` in `tests/security/test_audit_log.py`.
