# Bug 1044: an export revived a walled passage of a stored document

**Found by** an independent tester (a model).

**How it showed.** `ID#1` was put behind a wall and deleted under 0.3.0, or before the first wall on that field. The load of an export showed it if `ID#0` was stored, or had returned with an earlier load.

**Cause.** The fix of bug 311 compared the hash of all metadata only if the document was absent.

**Fix.** It is compared in any case. That alone would refuse the passages that a shorter amendment has removed after an update of any field, since an amendment left no hashes of the wall fields.
It now leaves them in rows of their own, which only this comparison reads. The rows of deletes were rejected for that, because a document line must repeat their values, and removes them.

**Cost.** In a cluster with walls, an amendment writes one row for each passage that it removes, and `load` reads one more row for a new passage of a stored document. Neither was timed. An export needs
`--allow-wall-removal` for a passage with other metadata if an amendment removed it before the wall or the upgrade, or if a document line has followed its delete.

**Tests.** `test_export_adds_no_passage_to_its_document_that_was_deleted_before_its_wall` and `test_export_undoes_an_update_and_a_shorter_amendment_beside_walls`.

**Still open.** Another independent tester (a model) showed two further histories. If the rest of the document is deleted later, its shared record counts as the passage's own, and the passage's differing hash is skipped.
Testing the hash only for a borrowed record failed, because `find_passage_record` returns the shared row too. Always testing it would refuse an export after any update and delete. And a truncation record is never removed,
so it can excuse a later delete. `test_export_revives_no_walled_passage_after_its_document_is_deleted` is expected to fail.
