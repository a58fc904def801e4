# A put of one passage ended the protection of other deleted ones

**Found by** an independent tester (a model).

**How it showed.** After the hidden `x#0` and `x#1` were deleted and `x#0` was put again, `x#1` could be put outside the wall. A document line could likewise
revive the only hidden passage of a document after its delete.

**Cause.** All passages `ID#N` shared one row of hashes, which any creation removed. A document line read it only if the document was absent.

**Fix.** Each deleted passage has its own row, and a write is compared with the passages with which it would be compared if they were still stored.

| Write | Is compared with | Removes |
|---|---|---|
| A put of a deleted ID | Its own row | That row |
| A put of another `ID#N`, while no stored passage has the field `document` | The first deleted passage that had that field | Nothing |
| A document line | All rows of the document whose values the stored document does not repeat | All of them |

The first version compared a document line with all rows, which refused an amendment that stayed behind its wall after the delete of one passage.
One row with runs of indexes was rejected without a trial: each delete would rewrite it, and 131,072 unrelated passages such as `invoice#N` can share it.

**Cost.** A delete writes a row for each passage, and each document line scans the document's rows, also without walls. With one wall, 3 cores of a busy machine and
2,000 documents of 10 passages, in three alternating runs each, the first write took 0.31 to 0.32 s instead of 0.29 to 0.31 s, the delete 0.41 to 0.45 s instead of
0.30 to 0.36 s, and the write after it 0.46 to 0.47 s instead of 0.34 to 0.37 s.
If one passage is deleted and an update then changes a wall's field in the rest, the next document line needs the permission.

**Tests.** `tests/security/test_wall_lifting.py`, and the fault workloads of [bug 306](bug-306-unsafe-defaults-of-walls.md).
