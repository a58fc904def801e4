# Bug 9.2: an update stored the texts of a forked replica

**Found by** an independent tester of the core (a model).

**How it showed.** An update by filter ran while the serving replicas drifted, and a node that had been given up was still running. It succeeded,
and some passages had the text of the abandoned history.

**Cause, fix and cost.** Those of [bug 1.14](bug-1-14-fetch-from-forked-replica.md). Comparing IDs would not have helped, because both histories had
the same ID under the same version.

**Test.** `test_update_stores_no_text_of_a_forked_replica` in `tests/cluster/test_forked_replica_reads.py`.
