# Bug 28.1: a document read presented half of a deleted contract

**Found by** a reader of the code for documents (a model), and reproduced on a cluster. An independent tester of the core (a model)
found it too, as 27.4: the recorded history of a fault run had 9 such reads.

**How it showed.** A delete by filter was interrupted within a document. `GET /v1/document` then returned the remaining passages with a 200.

**Cause.** Only a document write marked its documents as unfinished.

**Fix.** A delete by filter marks each document with the passages that it removes, before the first of them, and removes the marks after its
group. A read refuses the document while some of those passages are stored and others are not. So a document that the delete has not reached
stays readable, and so does one that it has finished. The traversal now hands over all targets of a document at once, even if they span several
listings, since the mark would otherwise look finished between two of them.

This fix gave an update by filter no mark, because it leaves every text in place. That was wrong ([33.6](bug-33-06-partly-updated-document.md)).
It also left marks behind ([33.4](bug-33-04-marks-of-a-completed-delete.md)).

**Cost.** Two more entries on shard 0 for each group of up to 500 documents. This was not timed.

**Test.** `test_partly_deleted_document_is_not_read_as_the_whole` in `tests/api/test_repeated_changes.py`.
