# Bug 37.6: a finished restore exited with 1

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The reply to the revocation of the temporary key was lost. `restore` failed with "the API key is unknown or revoked".

**Cause.** The revocation was repeated with the key that it had revoked.

**Fix.** A 401 for that request counts as success.

**Cost.** The command may end before every gateway has confirmed that revocation. No other process ever had the key's secret.

**Test.** `test_restore_survives_lost_replies_around_its_temporary_key` in `tests/backup/test_keys.py`, which failed before the fix.
