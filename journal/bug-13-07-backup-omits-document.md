# Bug 13.7: a backup can omit a document that is amended meanwhile

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** A document lacked its passage 0. An amendment wrote that on an exported shard, and deleted the others on a shard that was not
exported yet.

**Cause.** Only documents with an exported passage are checked for changes.

**Fix.** The command also lists each shard's passages that are newer than the start, and exports their documents whole. The listing has no upper
bound: with the versions at the end of the export as the bound, a second amendment would hide the document again.

That first fix left a narrower case, which a test then showed. The shards are listed one after another. An amendment and a delete of passage 0
emptied the first shard before its listing, and another amendment emptied the second. Every amendment writes passage 0, so a further round of
listings finds a document that an amendment has moved past the round before, unless that passage was deleted again. Each shard therefore reports
the highest version of a passage 0 that was deleted singly or by filter. The command lists again until none of those was written since the
previous round began. Waiting for a round without any amendment or delete was rejected, because a busy cluster has none.

**Cost.** If anything is written during a backup, each shard gets at least two more listings, and documents created meanwhile can be exported
twice. The backup fails if 1,000 rounds in a row see such a delete. [33.5](bug-33-05-backup-fails-beside-deletes.md) narrowed that to amended passages.

**Test.** `test_document_that_moves_to_an_exported_shard_is_saved` and `test_document_that_moves_between_the_listings_of_two_shards_is_saved`
in `tests/backup/test_overlapping_changes.py`.
