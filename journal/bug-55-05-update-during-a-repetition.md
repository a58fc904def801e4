# Bug 55.5: an update during a repetition split a document

**Found by** a developer (a model), in the control run for a fix of [55.3](bug-55-03-advice-for-partly-updated-document.md).

**How it showed.** An update that set `state=signed` on a matter was interrupted in its last contract, and repeated with its key. Meanwhile another client
set that contract back to `draft`, and got a 200. The contract then had 2,488 signed passages and 512 drafts, and was read with a 200, in three of
three runs. If the other client moved the contract to another matter instead, the repetition reported success although it was half applied.

**Cause.** A repetition looked for other updates only when it began. An update that names a document does not wait for it, and gives no new version to
a passage that already has its values. The repetition therefore changed those passages, and left the others.

**Fix.** It looks again under the lock of each group of documents, and after its last listing.

**Cost.** A repetition reads the lock table once more for each group. It now also stops for an update or amendment that runs during it, and its client
must then use a new key. First attempts are unaffected.

**Test.** `test_update_during_a_repetition_does_not_split_a_document` in `tests/api/test_filter_marks.py`. Both cases failed before the fix.
