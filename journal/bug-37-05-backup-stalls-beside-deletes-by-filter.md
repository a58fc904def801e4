# Bug 37.5: a backup stalled beside amendments and deletes by filter

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On 64 shards, three clients kept creating a document, amending it, and deleting it by filter. A backup of 12 passages took 321 s.

**Cause.** After [33.5](bug-33-05-backup-fails-beside-deletes.md), the command still listed again whenever a filter had deleted an amended passage 0.
If the filter deletes the whole document, omitting that is right, as it is after a delete line.

**Fix.** Under the documents' lock, a delete by filter lists the stored passages of each document whose passage 0 it is about to delete. If all are
targets, that mutation has `deletes_document`, and the shard does not count it. The continuation of an interrupted delete never sets the field,
because it may leave some targets. Entries without the field keep their outcome. This caused
[45.3](bug-45-03-backup-omits-a-partly-deleted-document.md), whose fix sets the field later.

**Cost.** One new field in a log entry, and one more read of every shard for each group of documents that a filter deletes.

**Still open.** The command lists again as long as each round sees an amended document lose its passage 0, but not the others, and fails after 1,000
rounds. Such a document can escape every listing, as bug 13.7 showed, and a shard keeps no ID of a deleted passage by which to export it. Keeping
those IDs would store data that an erasure has to remove, and was not built.

**Test.** `test_deletes_of_whole_documents_need_no_further_listing` in `tests/backup/test_overlapping_changes.py`, which failed before the fix.
`test_document_that_moves_between_the_listings_of_two_shards_is_saved` now also deletes passage 0 by filter.
`test_backup_ends_beside_partial_deletes_of_amended_documents` is expected to fail.
