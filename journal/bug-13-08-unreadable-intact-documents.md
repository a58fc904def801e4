# Bug 13.8: an interrupted load makes intact documents unreadable

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** After `load --documents` was terminated, reads of documents that it had not reached got a 503.

**Cause.** A group of up to 500 documents is marked as unfinished before its first write, and only another write clears a mark.

**Fix.** The mark now lists the passages that the write puts or deletes, and the shards' progress records show which of those it has applied. A
read, and a backup, count a marked document as whole if that is all of them, or none and the document was whole before
(`incomplete_documents.h`). A progress record can expire and be created again, so both it and the mark name the attempt that created them, and
must agree.

Marking each step separately was rejected: a step has up to 8 MiB, so it usually covers the whole group. A fingerprint of the old versions was
rejected, because a later put or update would make an intact document unreadable again.

**Cost.** A document write without an idempotency key now keeps progress records too, and reads shard 0 once more. A read of a marked document
asks every shard for its progress. An intact marked document is still refused once a shard has applied 4 million further entries, or if an
earlier attempt with the same key failed between its barriers and its marks. A document of which only some passages were rewritten is refused
even if their texts did not change.

**Test.** `test_document_that_an_interrupted_request_has_not_reached_is_readable` in `tests/api/test_repeated_changes.py`, and the last two
tests of `tests/api/test_interrupted_groups.py`.
