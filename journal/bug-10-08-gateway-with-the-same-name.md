# Bug 10.8: a revocation skipped a gateway whose successor had the same name

**Found by** an independent tester of operations (a model). The older gateway accepted the revoked key for up to 3 s, without any fault.

**Cause.** Lease holders were kept by name, and the controller recorded none.

**Fix and cost.** Part of the new lease of [bug 3.3](bug-3-03-revoked-key-keeps-working.md): whoever renews a lease records the holder's random
period ID, and only a reply with that ID confirms a change for it.

**Test.** `test_gateway_does_not_confirm_for_another_of_the_same_name` in `tests/security/test_key_quorums.py`.
