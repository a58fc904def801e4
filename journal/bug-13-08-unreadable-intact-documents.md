# Bug 13.8: an interrupted load makes intact documents unreadable

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** After `load --documents` was terminated, reads of documents that it had not reached got a 503.

**Cause.** A group of up to 500 documents is marked as unfinished before its first write, and only another write clears a mark.

**Open.** No fix was attempted before the release. Repeating the load clears the marks. Marking each step separately is not enough, because a
repetition takes a missing mark for a later write.

**Test.** `test_document_that_an_interrupted_request_has_not_reached_is_readable` in `tests/api/test_repeated_changes.py`, an expected failure.
