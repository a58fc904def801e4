# A delete followed by a write lifted a wall

**Found by** an independent tester (a model).

**How it showed.** A JSON Lines file deleted a walled record and wrote it again, and `load` made it visible. Loading an export revived a deleted plain passage
outside its wall.

**Cause.** A write was compared only with the stored passage, and a delete removed that.

**Fix.** Each delete, by filter too, leaves a 32-bit hash of each wall field of each passage ([bug 950](bug-950-put-ends-protection-of-deleted-siblings.md)), and a write of that ID must repeat the values or have permission. Within one
batch the values are still known, so the walls themselves are tested. A sync's deletes leave nothing, since it has checked for later walls.
A file with other bytes is exempt. The first version refused it too, which broke the documented remedy for a file that has taken a walled one's name.

| Rejected option | Reason |
|---|---|
| Keep the values, and test the walls on them | They name the client, and would survive an erasure. |
| Use the existing hash of all metadata | Any other change, such as a timestamp, would need the permission. |
| Ask the gateway at each delete whether a wall hides the passage | A second round for each delete, and a delete by filter would have to log all walls. |

A cluster cannot know the deletes from before its restore, its upgrade, or the first wall on a field. The known issues list that.

**Cost.** A later request that gives a deleted ID another value in a wall's field gets a 409, even if no wall hid the old one. Someone with a disk can test a
guess of one field alone. Only clusters with walls do the extra work. With one wall, 2 shards and 3 cores of a busy machine, 40,000 bulk deletes of plain
passages took 1.30 to 1.70 s instead of 0.89 to 1.44 s, and as many new puts 0.82 to 0.93 s instead of 0.66 to 1.09 s (four alternating runs each).

**Tests.** `tests/security/test_wall_lifting.py`.
