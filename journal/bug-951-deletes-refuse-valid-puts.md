# A delete made valid puts fail

**Found by** an independent tester (a model). The fix of bug 311 caused it, and no release had it.

**How it showed.** If the passages `ID#N` differed in a wall's field, a delete made puts of unused IDs and exact repetitions fail with a 409.

**Cause.** They shared one row of hashes, and a put had to repeat all of its values at once.

**Fix.** That of [bug 950](bug-950-put-ends-protection-of-deleted-siblings.md).

One refusal of 0.3.0 remains, and is a known issue. `load` revives a passage of a deleted file only with the metadata of the file's first passage. Its own
metadata is no proof: an amendment may have deleted that passage before the file was renamed and put behind a wall.

**Cost.** See bug 950.

**Tests.** `tests/security/test_wall_lifting.py`.
