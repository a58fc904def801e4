# Bug 33.5: a backup failed while a client kept putting and deleting passages `ID#0`

**Found by** an independent tester of the fixes for documents (a model). The second fix of [13.7](bug-13-07-backup-omits-document.md) had caused it,
and no release has it.

**How it showed.** With 64 shards and 90 such deletes a second, `backup` exited with 1 after 1,000 rounds of listings.

**Cause.** The command listed again after the delete of any new passage 0, although only an amendment can move a document past a listing.

**Fix.** The put of passage 0 says whether it amends a stored document, and each shard lists the last 256 of those. A delete counts only with the
version of that amendment, or of the last evicted one. Exporting the documents of the deleted passages instead is not possible, because a shard
keeps no ID of a deleted passage.

**Cost.** The lock table's row grows by about 2 KB, and each batch with an amendment rewrites it. The backup still fails if, in each of 1,000
rounds, a document is amended and then loses its passage 0 to a single delete or a filter. None of this was timed.

**Test.** `test_deletes_of_passages_that_no_amendment_has_written_need_no_further_listing` in `tests/backup/test_overlapping_changes.py`.
