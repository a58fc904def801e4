# Bug 1045: an export revived a document that 0.3.0 had deleted behind a wall

**Found by** an independent tester (a model).

**How it showed.** Under 0.3.0, `ID#0` was deleted, an update put the rest behind a wall, and the document was deleted. After the upgrade, the load of an export showed `ID#0`.

**Cause.** The fix of bug 1043 marks the first passage when a delete is applied, so the rows of 0.3.0 lack the mark.

**Fix.** If an absent document has no hash of some wall field, a strict put is compared with the hashes of all its deleted passages.

**Cost.** The same hashes result if an amendment shortened the document and changed its metadata before the delete, so no rule can tell the two apart. If that delete preceded the wall or the upgrade,
the export needs `--allow-wall-removal` too. The comparison reads 8 bytes for each deleted passage, once for consecutive lines of a document that it admits. It was not timed.

**Tests.** `tests/rolling_upgrade/test_export_after_upgrade.py`.
