# A configured authority did not replace the system's

**Found by** an independent tester (a model).

**How it showed.** With `--oidc-ca-file` or `AWS_CA_BUNDLE`, a server with a certificate of any system authority was still accepted.

**Cause.** `CURLOPT_CAINFO` leaves the default `CURLOPT_CAPATH` in force.

**Fix.** Both callers clear that path.

**Cost.** A bundle must have every authority that the server needs.

**Tests.** `tests/security/test_authorities.py`.
