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

**Cost.** Beside running writes, most nodes run two passes for one erasure. A shard with uncommitted entries and no working primary delays an
erasure. `ErasureResponse` has one new field, without which a node gets no second pass.

**Second fix.** A repetition that the primary logged after its pass had begun still stayed until the next erasure. Further passes cannot fix
that, because a repetition can follow the last one. The primary now looks up the request ID before it logs a batch. It logs a duplicate of an
applied write with only its request ID and fencing tokens, and with one empty put that has no digests. The replicas answer it from the request
record, as before. If that record expires between the lookup and the entry, every release rejects the empty put and records nothing, and the
gateway sends the whole write again. No format changes. The cost is one more point lookup for each batch, on the primary.

**Rejected.** Answering a repetition without any entry. That would skip the confirmation of the primary, and the wait until the write is visible.

**Still open.** A write that an earlier release applied has another request ID, so its first repetition is logged whole. It is recognized line
by line, from several records. An entry without those lines would be recorded with a wrong outcome if one of the records expired before it.
No fix was built for that. `write_that_a_release_applied_is_a_duplicate` in `tests/unit/storage/shard_store_test.cpp` is expected to fail.

**Tests.** In `tests/storage/test_erasure.py`, `test_erases_an_uncommitted_repetition_that_reaches_a_replica_late` covers the first fix. It
needs an entry with the deleted text, so it now repeats a conditional put without a key. `test_erases_the_repeated_put_of_a_deleted_passage`
and `test_repetition_after_an_erasure_stores_no_content` cover the second, and the two `redacted_duplicate` unit tests its entry.
The simulator has no scenario for it, because it runs neither a node's `ErasureService` or `WriteService` nor a gateway's routes.
