# A logout token signed in, a lost revocation list started over, and a count hid IDs from the audit log

**Found by** an independent tester (a model).

**How it showed.** A back-channel logout token was accepted as a bearer token. After the loss of `ca.crl`, `certificates revoke` wrote a list without the earlier
revocations. The audit line of a count with `group_by: document` lacked the returned IDs.

**Cause.** A logout token has every claim that the gateway required. A missing list was taken for that of an authority from before 0.3.0. Only lists and
searches recorded their results.

**Fix.** A token with the claim `events` is refused. Its `typ` is optional, so that cannot identify it. An authority that has the directory `issued` has had
a list, and both certificate commands refuse to run without it. The count records `documents`.

**Cost.** None.

**Tests.** `tests/security/test_oidc.py`, `test_authorities.py` and `test_hidden_documents.py`.
