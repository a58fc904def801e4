# Bug 13.3: a repeated amendment undid a delete or a put

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** The repetition brought back a deleted passage that the first attempt had not reached. It also overwrote a put that an update
had followed.

**Cause.** A deleted passage looked like one that the amendment adds. After an update, a put looked like the old text.

**Fix.** The document's row records where its stored passages ended. The line gets a 409 if a pending passage below that index is absent, or if
work remains after an update of the document. The code that merged a later update is gone.

That first fix missed a passage beyond the old end that was put and deleted between the attempts, which left no trace. So each shard also lists
its last 256 deletes of passages `ID#N` that took no lock, as a 32-bit hash of the ID and a version. The line gets a 409 if the list has a later
delete of a pending passage, or has evicted any later delete. Only log entries with `records_deletes` add to the list. Refusing after any other
write to the shard was rejected, because no interrupted load could continue on a busy cluster.

**Cost.** Such an amendment needs a new key, as does one of a document with a gap that the first attempt had not filled, and one that adds
passages after more than 256 deletes on their shard. A batch with such a delete rewrites a row of about 2 KB, as does each change of a lock.

**Erasure.** The list outlasts an erasure. It holds no ID, so the promise stands, but someone with a node's disk can test a guessed one. Removing
it is no option: an erasure is local to a node, and the list decides what a repetition may write. The manual names these hashes.

**Test.** The `test_repeated_amendment_...` tests in `tests/api/test_repeated_changes.py`.

**Simulator.** It does not run the changed code, because its log entries have no documents or write conditions.
