# Bug 10.4: two clusters merged their API keys

**Found by** an independent tester of operations (a model). A controller that ran once on another cluster's etcd made each cluster accept the
other's admin key for good. An etcd that restarted empty received the old cluster's keys, which a new cluster then inherited.

**Cause.** The key store runs outside the controller's tenure, and never compared etcd's cluster ID with its own. It took the missing keys for
the effect of a restore.

**Fix.** The store loads and writes keys only if etcd's cluster record names its own cluster. It notices any later replacement of etcd, because
every request first reads the random value that the store last wrote to `keys-revision`.

**Cost.** One more read for each load of the table.

**Test.** `test_keys_stay_out_of_an_etcd_without_their_cluster` in `tests/security/test_key_changes.py`.
