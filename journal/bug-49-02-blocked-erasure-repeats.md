# Bug 49.2: a retained database made a node repeat its erasure without end

**Found by** an independent tester of recovery and storage (a model). The first fix of bug 44.2 had caused it.

**How it showed.** After one request, a node with a `forked` database trimmed its logs and compacted its tables every few seconds.

**Cause.** The refusal to delete the database counted as a failure of the pass, which is retried at once. A blocked pass also trimmed the logs each
second, although it erased nothing.

**Fix.** The deletion comes before the rest of the pass, and its failure blocks the pass as a lagging replica does. Only a pass that erases trims the logs.

**Cost.** None is known. A requested pass that lacks disk space is still repeated every 30 s.

**Test.** `test_retained_database_does_not_repeat_the_erasure_pass` in `tests/storage/test_forked_damage.py`. The simulator has no erasures.
