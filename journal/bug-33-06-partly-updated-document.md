# Bug 33.6: a read and a backup presented half of an update as a whole version

**Found by** an independent tester of the fixes for documents (a model). An independent tester of the core (a model) had predicted it from the code.

**How it showed.** The gateway of an update to `client=acme` was paused for 7 s during a backup. The backup had 768 passages with the new value and
10,229 with the old, and no mark. After a failed update, a document read returned such a mixture with a 200.

**Cause.** An update by filter set no mark ([28.1](bug-28-01-partly-deleted-document.md)).

**Fix.** It marks its documents like a delete ([33.4](bug-33-04-marks-of-a-completed-delete.md)), and adds the hashes of its fields. A document is
partly updated if some targets have a later version, others do not, and they differ in those fields. Versions alone do not suffice, because an
update skips a passage that has its values, and a put renews a version too. A backup keeps the marks of changes by filter without their versions,
so that the same update or delete repairs the restored document.

**Cost.** One more entry on shard 0 for each group of up to 500 documents, and a row for each document meanwhile. A read now waits for a running
update. After a failed update, a put with another value makes a document unreadable that the update had not reached. None of this was timed.

**Test.** `test_partly_updated_document_is_unreadable_until_its_passages_agree` and `test_backup_marks_a_partly_changed_document` in
`tests/api/test_filter_marks.py`.
