# Bug 3.10: key changes were decided on a restored etcd's old table

**Found by** independent testers of client histories and of operations (models). Just after a restore, a revocation got a 404 while the key kept
working, and a creation replaced a key of the same name.

**Cause.** The controller knew that its table was unverified, and granted no lease on it, but still decided changes on it. A key without a wall
was also acknowledged before any node had it, so verification could not have found it.

**Fix.** The controller decides a change only in a verified period, and only in the one for which it was sent. Every key is on a majority of the
nodes before it is acknowledged. See [bug 3.3](bug-3-03-revoked-key-keeps-working.md).

**Cost.** Every creation needs a majority of the nodes. After a restore, changes get a 503 until a gateway has verified the controller.

**Test.** `test_change_after_etcd_restore_sees_the_newer_keys` in `tests/security/test_key_changes.py`.
