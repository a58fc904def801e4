# Bug 67.6: a put looks like a part of an interrupted update (open)

**Found by** an independent tester of recorded histories (a model), who read the code. A developer (a model) reproduced it.

**How it showed.** An update marked a document, and was interrupted before it changed it. A put then gave one passage another value of the updated
field. A read of the document got a 503.

**Cause.** `is_partly_updated` sees one passage with a later version, others without one, and different values. A partial update leaves the same state.

**Why it is open.** No fix was tried. A version does not show which request wrote it. A fix has to record the versions that an update writes, or its
values, and a mistake there would present a split contract as whole. The refusal ends once the passages agree in the updated fields.

**Test.** `test_put_of_the_updated_field_leaves_an_unreached_document_readable` in `tests/api/test_filter_marks.py` is expected to fail.
