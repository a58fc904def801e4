# Bug 25.6: a repeated amendment wrote a passage after its delete

**Found by** an independent tester of the clients (a model).

**How it showed.** An amendment that lengthened a document was interrupted. A delete of a passage that it had not written yet got a 200, and
the repetition then wrote that passage.

**Cause.** A shard added a delete to its list of recent deletes ([13.3](bug-13-03-undone-passage-writes.md)) only if the passage existed.

**Fix.** It adds every applied delete of an ID of the form `ID#N`.

**Cost.** Deletes of absent passages now count towards the list's 256 entries.

**Test.** `test_repeated_amendment_keeps_a_later_delete_of_a_passage_that_never_existed` in `tests/api/test_repeated_changes.py`.
