# Bug 45.3: a backup omitted a document after interrupted deletes by filter

**Found by** an independent tester of the fixes for backups (a model).

**How it showed.** Amendments, and two deletes by filter whose gateway crashed, moved a document past a backup's listings. The document always had
passages, but the backup succeeded with neither a passage nor a mark of it.

**Cause.** The fix of [37.5](bug-37-05-backup-stalls-beside-deletes-by-filter.md) set `deletes_document` in the delete of passage 0 before the other
deletes were applied. The backup therefore did not list again.

**Fix.** A delete by filter works in rounds of one batch for each shard. After a round, it reads the documents whose only remaining target is
passage 0, and then deletes those passages. It sets the field only if that read found no other passage.

**Failed attempt.** The first version deleted every passage 0 at the end of a group. An interruption then left up to 500 documents partly deleted,
and four tests that interrupt a delete after its first document timed out.

**Cost.** Up to one more read and one more write of each shard per round. The shards wait for each other after each round. This was not measured.

**Test.** `test_delete_of_a_whole_document_removes_its_first_passage_last` in `tests/backup/test_overlapping_changes.py`, which failed before the fix.
`test_change_that_an_amendment_overtakes_is_not_acknowledged` now detects the start of its change by passage 1, so that it still interrupts the delete.
