# Bug 31.9: `restore --tls-directory` got a 401

**Found by** an independent tester of the operator's procedures (a model).

**How it showed.** A restore into a new cluster failed at once if the backup's admin key was given too. With an `http` URL and no key, it failed
after it had installed the first keys, and left the restore unfinished.

**Cause.** With that option, the command sent the key although the cluster did not know it yet. It also relied on the certificate, which an `http`
connection does not present.

**Fix.** It always tries without the key first. It relies on the certificate only with an `https` URL, and otherwise treats the cluster as open.

**Cost.** If both are given, the audit log names the certificate instead of the key.

**Test.** `test_restore_accepts_a_tls_directory_with_any_url_and_key` in `tests/backup/test_keys.py`.
