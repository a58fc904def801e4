# One imported key aborted every controller

**Found by** an independent tester (a model).

**How it showed.** An import had a key without `value_rules`, with an `allow` and a `deny` nested 30 lists deep. It was stored, and each controller aborted on
loading it, also after a restart.

**Cause.** The import checked only the walls of keys in use. Every process still built the wall of a legacy or disabled key, and called `.value()` on its
JSON, which the combination of both parts had taken past the depth limit.

**Fix.** An import refuses each unrevoked key whose combined wall does not parse. A stored one gets a 401 that names it, and `key list` gives the reason.
`parse_wall` turns any such text into a wall that hides everything, and a named wall with malformed `field_types` covers everything. Importing the
key as disabled was rejected: a controller of 0.3.0 builds the walls of disabled keys too, and would abort.

**Cost.** Each process parses a key's wall once more when it stores the key, and so does a list of the keys. A backup that has such a key needs
`--skip-invalid`, unless the key was revoked first.

**Tests.** `tests/security/test_malformed_keys.py`.
