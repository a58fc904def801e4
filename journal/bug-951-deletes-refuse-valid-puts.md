# A delete made valid puts fail

**Found by** an independent tester (a model). The fix of bug 311 caused it, and no release had it.

**How it showed.** If the passages `ID#N` differed in a wall's field, a delete made puts of unused IDs and exact repetitions fail with a 409.

**Cause.** They shared one row of hashes, and a put had to repeat all of its values at once.

**Fix.** That of [bug 950](bug-950-put-ends-protection-of-deleted-siblings.md).

Another refusal was from 0.3.0: `load` revived a passage of a deleted file only with the metadata of the file's first passage. Its own metadata is no proof,
because an amendment may have deleted that passage before the file was renamed and put behind a wall. So a delete now marks, in one bit of the passage's hash, that it has also removed
the first passage. Such a passage returns with its own metadata, unless the first one has ever been deleted with other metadata. Deletes from before cluster version 2 have no mark.
Sending the refused lines again after the first passage was rejected unbuilt: a load streams its lines, and keeps those of one ID in order.

**Cost.** See bug 950.

**Tests.** `tests/security/test_wall_lifting.py` and `tests/cli/test_mixed_file_revival.py`.
