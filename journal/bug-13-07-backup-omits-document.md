# Bug 13.7: a backup can omit a document that is amended meanwhile

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** A document lacked its passage 0. An amendment wrote that on an exported shard, and deleted the others on a shard that was not
exported yet.

**Cause.** Only documents with an exported passage are checked for changes.

**Open.** No fix was attempted before the release. The command would also have to list the IDs between each shard's versions at the start and at
the end.

**Test.** `test_document_that_moves_to_an_exported_shard_is_saved` in `tests/backup/test_overlapping_changes.py`, an expected failure.
