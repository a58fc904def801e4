# Bug 1112: a document write got a 429 after it had replaced a document

**Found by** an independent tester (a model).

**How it showed.** One shard's reply was lost after its commit, and the other shard's disk was full.

**Cause.** The fix of bug 1110 took a failed condition as proof that nothing was written. A shard gives the same reply to a repeated batch that it has applied.

**Fix.** The request gets a 429 only if every batch was refused as overloaded. A batch with an attempt of unknown outcome never gets that error.

**Cost.** A request that has met a concurrent write before its refusal gets a 503.

**Tests.** `test_applied_document_with_a_lost_reply_beside_a_full_disk_gets_a_503`.
