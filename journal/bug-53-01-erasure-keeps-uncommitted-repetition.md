# Bug 53.1: an erasure leaves the text of an uncommitted repetition

**Found by** an independent tester of the fixes for the controller (a model).

**How it showed.** A put with an `Idempotency-Key` was repeated after its passage's delete, and timed out beside a paused secondary. A later
`erase --wait` succeeded, but the text was still in the tables of two or three nodes.

**Cause.** A repetition is logged with its whole text, and is recognized only when it is applied. A pass trimmed only the applied entries.

**Fix.** A pass first waits until each replica has applied, or truncated, the entries that it had at the start. A replica that needs over 5 s
blocks the pass, like one that is out of sync, and the others are still erased.

That alone misses a secondary that receives the entry after its pass. Each node therefore reports the positions up to which it has erased. Once
all have finished, the gateway requests one more pass from each node whose position is lower than another's. That pass has a derived ID, so it
runs once, however many writes follow.

**Rejected.** The primary could answer a repetition without logging it. That changes the write path, and leaves the text of a conditional write
that is going to fail.

**Cost.** Beside running writes, most nodes run two passes for one erasure. A shard with uncommitted entries and no working primary delays an
erasure. `ErasureResponse` has one new field, without which a node gets no second pass.

**Limit.** A repetition that the primary logs only after its pass has begun stays until the next erasure. This is an open bug: the
passage was deleted before the erasure, so no file, and no replication log, may hold its text afterwards (E2, E3). Further passes cannot fix it,
because a repetition can follow the last one. Only the rejected change of the write path could. The expected failure
`test_erases_the_repeated_put_of_a_deleted_passage[True]` in `tests/storage/test_erasure.py` shows it.

**Test.** `test_erases_an_uncommitted_repetition_that_reaches_a_replica_late` in `tests/storage/test_erasure.py`.
The simulator has no scenario for it, because it runs neither a node's `ErasureService` nor a gateway's routes, and the fix changes only those.
