# Bug 40.4: a delayed lock release replaced the outcome of a later attempt

**Found by** an independent tester of recorded histories (a model), who read it in the code. A developer reproduced it.

**How it showed.** A document write was refused, and the network delayed the gateway's last message. The client removed the cause, and
repeated the request with the same `Idempotency-Key` through another gateway, which wrote the document. After the message had arrived, a
further repetition answered that the line was refused and nothing was written.

**Cause.** The release of a document lock carried the request's outcome, and the lock shard applies a release even if it has revoked the lock.
Updates and deletes by filter shared that code.

**Fix.** The gateway stores the outcome with a renewal, which applies it only while the lock is held, and then sends an empty release. An
attempt that has lost its lock gets a 503.

**Rejected.** A check in `EntryApplier::change_document_lock` would change the outcome of logged entries. A restore also stores its rows with
a release that has no lock, which the ID of its attempt fences.

**Cost.** One more log entry on the lock shard for each such lock. The reply does not wait for it. A request whose lock is revoked after its
last mutation now gets a 503 instead of a 200.

**Test.** `test_delayed_outcome_does_not_replace_that_of_the_repetition` in `tests/cluster/test_revoked_lock.py`.
