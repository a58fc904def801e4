# Bug 30.3: one lost reply ended a restore with a 401

**Found by** a reader of the code (a model), and reproduced on real processes by its fixer (a model).

**How it showed.** The reply to the first import of keys into a cluster without keys was lost. `restore` failed with "the request needs the
header Authorization", and left the cluster closed, with a temporary admin key that nobody had.

**Cause.** That import turns access control on, but was repeated without credentials.

**Fix.** After a 401, the command sends the same keys again with the secret that they include. If somebody else created the first key, that
request is refused too.

**Cost.** None.

**Test.** `test_restore_survives_a_lost_reply_to_its_first_import` in `tests/backup/test_keys.py`.
