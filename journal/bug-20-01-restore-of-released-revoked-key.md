# Bug 20.1: a restore into an emptied cluster cannot finish

**Found by** an independent tester of the operator's tools (a model).

**How it shows.** A backup is restored into its own emptied cluster, in which an earlier release revoked a key with an `allow`. The restore
fails, and the cluster stays closed. Restore into a new cluster.

**Cause**, as read in the code. `KeyTable::plan_value_rules` skips revoked keys. The exported record therefore ranks above the stored one, but
the import stores the known record again.

**Open.** No fix has been attempted.

**Test.** None yet.
