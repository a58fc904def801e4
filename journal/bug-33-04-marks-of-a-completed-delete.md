# Bug 33.4: a completed delete by filter left marks that refused later reads

**Found by** an independent tester of the fixes for documents (a model). The fix of [28.1](bug-28-01-partly-deleted-document.md) had caused it,
and no release has it.

**How it showed.** A delete of 400 documents was interrupted and repeated successfully. 102 marks remained. Once a few passages of those documents
were put again, their reads got a 503 for ever.

**Cause.** A repetition removed only the marks of the documents in which it had found a match. And a mark held only indexes, so new passages looked
like remains of the delete, and a single delete looked like its beginning.

**Fix.** A mark also holds its targets' highest version on each shard, and only a passage up to that version is a remainder. An absent passage does
not count while the shard lists a later single delete of it. An update gives remainders new versions, so it makes a partly applied mark ignore them.
A completed repetition removes all rows that hold only its own mark. It finds them by its change ID, since a row must not hold a document's ID.

**Cost.** A completed repetition reads all rows. A change that is never completed with its key leaves the rows of up to 500 documents until those
are changed again. If a passage of such a document is deleted singly, its read gets the 503 after 256 further single deletes on that shard.

**Test.** `test_completed_repetition_leaves_no_mark` and `test_later_writes_do_not_look_like_the_remains_of_an_abandoned_delete` in
`tests/api/test_filter_marks.py`.
