# Bug 709: `status` failed for a walled key, and `cluster up` printed an outdated shard count

**Found by** an independent tester (a model).

**How it showed.** During a migration, `status` ended with a JSON error for a key with a wall. After a split, `cluster up` printed the initial shard count.

**Cause.** `status` read the progress as a number, which the gateway hides from such a key. `cluster up` printed the option in `cluster.json`.

**Fix.** `status` omits a hidden progress. `cluster up` prints the count from the controller's state, which it already reads.

**Cost.** None.

**Tests.** `tests/cli/test_cluster_summaries.py`, whose two tests fail with the binary of 0.3.0.
