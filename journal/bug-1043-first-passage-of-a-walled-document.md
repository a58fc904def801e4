# Bug 1043: an export revived the first passage of a document that was deleted behind a wall

**Found by** an independent tester (a model).

**How it showed.** `ID#0` was deleted, an update put the rest behind a wall, and the document was deleted. The load of an export then showed `ID#0`.

**Cause.** The hash of the first passage stands for a deleted document, but it was from before the update.

**Fix.** A deletion in a document also counts for its first passage, if that was deleted earlier. Other metadata thus marks it as deleted with differing metadata.

**Cost.** One more row is read for a deletion beyond the first 256 passages. If the passages of a document differ and are deleted one by one, their export needs `--allow-wall-removal`.

**Tests.** `test_export_revives_no_first_passage_of_a_document_that_was_deleted_behind_a_wall`.
