# Bug 13.7: a backup can omit a document that is amended meanwhile

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** A document lacked its passage 0. An amendment wrote that on an exported shard, and deleted the others on a shard that was not
exported yet.

**Cause.** Only documents with an exported passage are checked for changes.

**Fix.** The command also lists each shard's passages that are newer than the start, and exports their documents whole. The listing has no upper
bound: with the versions at the end of the export as the bound, a second amendment would hide the document again.

**Limit.** The shards are listed one after another. By reasoning, a document could still be missed if, during that listing too, it moves to a
listed shard, which takes a put and a delete of single passages. That was not tried.

**Cost.** If anything is written during a backup, each shard gets one more listing, and documents created meanwhile can be exported twice.

**Test.** `test_document_that_moves_to_an_exported_shard_is_saved` in `tests/backup/test_overlapping_changes.py`.
