# Bug 13.3: a repeated amendment undid a delete or a put

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** The repetition brought back a deleted passage that the first attempt had not reached. It also overwrote a put that an update
had followed.

**Cause.** A deleted passage looked like one that the amendment adds. After an update, a put looked like the old text.

**Fix.** The document's row records where its stored passages ended. The line gets a 409 if a pending passage below that index is absent, or if
work remains after an update of the document. The code that merged a later update is gone. A passage beyond the old end that is both put and
deleted between the attempts leaves no trace, and is still written.

**Cost.** Such an amendment needs a new key, as does one of a document with a gap that the first attempt had not filled.

**Test.** The three `test_repeated_amendment_keeps_...` in `tests/api/test_repeated_changes.py`. Of these,
`test_repeated_amendment_keeps_a_later_delete_beyond_the_old_end` shows the open case, and is an expected failure.
