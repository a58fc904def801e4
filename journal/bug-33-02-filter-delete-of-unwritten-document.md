# Bug 33.2: a repetition created a document after its delete by filter

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** A load was interrupted before it had written a new document. `/v1/delete` with `document=ID` got a 200, and the repeated load
then stored the document without an error. After a delete line, it stayed absent.

**Cause.** A delete by filter recorded only the documents in which it had found a passage.

**Fix.** If `document` is the filter's only condition, the delete also records each named document that has no passage, as a delete line does.
With other conditions, nothing stored says whether the pending line would have matched. Dropping it could lose a write that the filter excludes,
so such a delete counts as the earlier of the two.

**Cost.** Two more entries on shard 0 for a delete that names only absent documents. This was not timed.

**Test.** `test_repetition_creates_no_document_that_a_filter_has_deleted_by_its_id` in `tests/api/test_interrupted_groups.py`.
