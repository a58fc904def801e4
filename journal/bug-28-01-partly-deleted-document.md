# Bug 28.1: a document read presented half of a deleted contract

**Found by** a reader of the code for documents (a model), and reproduced on a cluster.

**How it showed.** A delete by filter was interrupted within a document. `GET /v1/document` then returned the remaining passages with a 200.

**Cause.** Only a document write marked its documents as unfinished.

**Fix.** A delete by filter marks each document with the passages that it removes, before the first of them, and removes the marks after its
group. A read refuses the document while some of those passages are stored and others are not. So a document that the delete has not reached
stays readable, and so does one that it has finished. The traversal now hands over all targets of a document at once, even if they span several
listings, since the mark would otherwise look finished between two of them.

An update by filter sets no mark. It leaves every text in place, and each passage of a read shows its own metadata.

**Cost.** Two more entries on shard 0 for each group of up to 500 documents. This was not timed.

**Test.** `test_partly_deleted_document_is_not_read_as_the_whole` in `tests/api/test_repeated_changes.py`.
