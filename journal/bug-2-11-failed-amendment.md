# Bug 2.11: a failed amendment left a mixture that was read as the contract

**Found by** independent testers of the clients, of the core and of recorded histories (models).

**How it showed.**

1. After a gateway's crash, a document read returned clauses of two versions with status 200.
2. If the request had two lines for the document that named different fields, each repetition refused both.
3. The expiry of a dead gateway's lock made an amendment of another document fail halfway.

**Causes.** Nothing recorded that a write had begun. Each line saw the passages differ in the field that only the other named. A lock was revoked
together with all lower fencing tokens.

**Fix.**

1. Shard 0 lists a document as unfinished from before its first mutation until after its last. A read that finds it there waits for the document's
   lock, and gets a 503 if it is still listed. It was a 409 at first, but clients repeat a 503, and so outlast a write that is being repeated too.
2. Stored metadata that equals the result of the request's lines does not count as a difference.
3. A revocation names the owners that it exempts. Log entries of earlier releases keep the old rule.

**Cost.** A document read asks shard 0 twice more, and waits for a running write of its document. See [bug 1.3](bug-1-03-repeated-changes.md) for
writes. Searches, lists and backups still see the passages of a mixture, and a mixture that an earlier release left is not
listed. Making an amendment atomic would need a commit across shards in every search.

No fix exists for the mixture of an earlier release. Those releases recorded nothing of a document write but its passages. A half-done amendment
leaves exactly the rows that puts of the same passages leave, and a document that puts have corrected must stay readable. Versions do not help,
because each shard counts its own. Differing metadata or a gap is no proof either, since a put or a delete of a passage leaves that too.
`tests/compatibility/test_released_mixture.py` shows it with a backup by `183e2a3`, as an expected failure.

**Test.** `test_mixture_is_not_read_as_the_document_and_a_repetition_repairs_it` in `tests/api/test_repeated_changes.py`, and
`tests/unit/replication/document_locks_test.cpp`.

**Later.** [13.6](bug-13-06-mixed-document-read.md) changed the read, and [13.8](bug-13-08-unreadable-intact-documents.md) made it accept a listed document that is whole.
