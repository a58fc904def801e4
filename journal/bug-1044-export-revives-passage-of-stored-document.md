# Bug 1044: an export revived a walled passage of a stored document

**Found by** an independent tester (a model).

**How it showed.** `ID#1` was put behind a wall and deleted under 0.3.0, or before the first wall on that field. The load of an export showed it if `ID#0` was stored, or had returned with an earlier load.

**Cause.** The fix of bug 311 compared the hash of all metadata only if the document was absent.

**Fix.** It is compared in any case. That alone would refuse the passages that a shorter amendment has removed after an update of any field, since an amendment left no hashes of the wall fields.
It now leaves them in rows of their own, which only this comparison reads. The rows of deletes were rejected for that, because a document line must repeat their values, and removes them.

**Cost.** In a cluster with walls, an amendment writes one row for each passage that it removes, and `load` reads one more row for a new passage of a stored document. Neither was timed. An export needs
`--allow-wall-removal` for a passage with other metadata if an amendment removed it before the wall or the upgrade, or if a document line has followed its delete.

**Tests.** `test_export_adds_no_passage_to_its_document_that_was_deleted_before_its_wall` and `test_export_undoes_an_update_and_a_shorter_amendment_beside_walls`.

**Two further histories.** Another independent tester (a model) found them. If the rest of the document was deleted later, the record that the passage borrowed from its document
had all wall fields, so its own differing hash was skipped. And a truncation record was never removed, so it excused a later delete. The record of a delete outlived a later delete without walls in the same way.

The rule is now that only the last removal of a passage counts. Each removal replaces both of its records, also without walls. A `strict` put is compared with its own hash unless its
own record has all wall fields, and only then with its document. Refusing each ID that was ever deleted with different metadata needs no change of the deletes, but was rejected unbuilt: it would refuse any
load that deletes and writes a record with a timestamp twice.

Each deleted passage costs one more row read in a cluster without walls, and each deleted `ID#N` in one with walls. A delete by filter of 100,000 plain passages without walls took 0.85 to 0.97 s
instead of 0.87 to 1.60 s, in three alternating runs each on four busy cores.

`test_export_is_compared_with_the_last_removal_of_a_passage` and the case `both` of the first test above cover these.
