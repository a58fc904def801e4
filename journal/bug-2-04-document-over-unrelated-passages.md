# Bug 2.4: creating a document deleted unrelated passages

**Found by** an independent tester of the gateway (a model).

**How it showed.** Writing the new document `invoice` deleted the passages `invoice#1041` and `invoice#1042`.

**Cause.** A document consists of all passages `ID#N`, so the write counted as an amendment.

**Fix.** A document write gives each passage the field `document`. If passages `ID#N` exist and none has that field with this ID, the line gets a 409.
A delete line still removes them, which is the way out.

**Cost.** A document of which puts have replaced every passage without that field has to be deleted before it is written again.

**Test.** `test_document_is_not_created_over_passages_that_no_document_write_made` in `tests/api/test_documents.py`.
