# Bug 1047: an amendment without metadata kept a later delete from being undone

**Found by** an independent tester (a model).

**How it showed.** A document's text was amended, and the document deleted. In a cluster with walls, `restore --only-missing` withheld it, as in 0.3.0.

**Cause.** The amendment stored `document` before the fields that it kept, and shards compare the metadata as text.

**Fix.** An amendment that keeps fields and changes none stores the former text of the metadata. Hashing a canonical form was rejected, because the stored hashes would no longer match.
A loaded file still gets the new order, by which a sync recognizes an amendment of 0.3.0 or later. Its delete then needs `--allow-wall-removal` to be undone from an earlier backup.

**Cost.** An amendment that keeps fields parses its metadata three more times. That was not timed.

**Tests.** `test_restore_undoes_a_delete_after_an_amendment_without_metadata`.
