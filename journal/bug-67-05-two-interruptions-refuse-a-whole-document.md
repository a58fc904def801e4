# Bug 67.5: two interrupted attempts make an untouched document unreadable (open)

**Found by** an independent tester of recorded histories (a model), who read the code. A developer (a model) reproduced it.

**How it showed.** An amendment of two documents was interrupted before its record, and its repetition before it reached the second document.
That document was whole, but a read got a 503 in five of five runs. After one interruption, it got a 200.

**Cause.** `add_partly_written` trusts a shard's progress only if the attempt that stored the document's row has created it. Here, the barriers of the
first attempt had created it.

**Why it is open.** No fix was tried. The same comparison detects a progress record that has expired and was created again without its mutations.
Without it, a mixture of two versions would be read as whole. A fix has to store, for each shard, which progress record the row refers to.
Until then, the refusal ends when the write is completed.

**Test.** `test_interrupted_amendment_leaves_an_unreached_document_readable[2]` in `tests/api/test_filter_marks.py` is expected to fail.
