# Anonymous callers read walls and walled passages

**Found by** an independent tester (a model).

**How it showed.** A cluster had sign-in and walls, but no key. `GET /v1/export/keys` returned all walls without credentials. After a restart without the provider's
flags, the hidden passages were open too.

**Cause.** Whether a request needed credentials depended on the keys and on the gateway's flags, and not on the walls.

**Fix.** While a named wall exists, a request without credentials may only read the cluster's state, manage nodes, or list and create the first keys. The
gateway checks that again before it responds.

**Cost.** None.

**Tests.** `tests/security/test_walls_without_keys.py`.
