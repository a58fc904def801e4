# Bug 1047: an amendment without metadata kept a later delete from being undone

**Found by** an independent tester (a model).

**How it showed.** A document's text was amended, and the document deleted. In a cluster with walls, `restore --only-missing` withheld it, as in 0.3.0.

**Cause.** The amendment stored `document` before the fields that it kept, and shards compare the metadata as text.

**Fix.** An amendment that keeps fields and changes none stores the former text of the metadata. Hashing a canonical form was rejected, because the stored hashes would no longer match.
That includes a file that this release has loaded, since its record has the hash of its text.

**What remains.** A file that only 0.3.0 has loaded still gets the new order, which is all that tells its first sync of an amendment. And an amendment under 0.3.0 has recorded a change of the metadata, which
the shard cannot tell from a real one. Undoing their deletes from an earlier backup needs `--allow-wall-removal`.

**Cost.** An amendment that keeps fields parses its metadata three more times. That was not timed.

**Tests.** `test_restore_undoes_a_delete_after_an_amendment_without_metadata` and `test_restore_undoes_the_delete_of_an_amended_file`.
