# Bug 1.14: a list fetched its texts from a replica that did not serve

**Found by** an independent tester of the core (a model).

**How it showed.** An operator had given up a forked node with `--lost`, and it kept running. While the serving nodes paused, lists returned that
node's passages, also from behind a wall.

**Cause.** A selection returns versions, and the gateway fetched them from any replica without a read fence. In another history, the same versions
are other passages.

**Fix.** Lists, document reads and updates send a `FencedFetchRequest`, which only a serving replica answers. The gateway also compares the IDs of a
list.

**Cost.** Each such fetch waits for a fence, which is one round trip among the replicas.

**Test.** `tests/cluster/test_forked_replica_reads.py`.

The tester's script fails in its setup, because its fork no longer forms since the fixes of recovery. The test has the same trigger.
