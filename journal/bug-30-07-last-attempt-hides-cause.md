# Bug 30.7: the last attempt's timeout hid why a request had failed

**Found by** a fixer (a model), when `test_cluster_serves_nothing_until_the_restore_is_resumed` failed once on a loaded machine.

**How it showed.** A write to a cluster with an unfinished restore got a 503 that said only "no reply before the deadline".

**Cause.** The gateway repeats an attempt until its deadline, and reported the last failure. The last attempt may start a few milliseconds
before the deadline, and then times out whatever the shard would answer. Reads had the same mistake.

**Fix.** If the deadline cuts an attempt short, the message also has the failure before it.

**Cost.** None.

**Test.** `WriteTest.names_the_cause_although_the_last_attempt_gets_no_reply`.
