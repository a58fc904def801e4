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

A delete from before the first wall on a field, or from before the upgrade from 0.3.0 was finalized, has left no hash of that field. Since 0.3.0, each delete leaves the hash of all metadata, so a
`strict` put, which `load` sends, must then repeat that. The rejected option above thus applies only where nothing better is known, and not to other clients.

A cluster does not know the deletes from before a restore, or before 0.3.0. `load` therefore marks the lines of a file that a backup's manifest lists, and the shard refuses one whose ID it neither has
nor has deleted. An export of the cluster itself has no such line, so the flag is needed only for another cluster's, as with `restore --only-missing`. Backups could carry the hashes instead, which is a
new format and helps no existing backup.

The same holds for a file with the name that an export gives it, and for each line that repeats a reply, as those of `list` do. The gateway marks such a line by itself, since one request may also have new passages. Before the
upgrade is finalized, a shard cannot be asked, so the gateway makes all these lines conditional on a stored passage. The price is the flag for copying a listing into another cluster that has walls, and a new name for
other files that are called `passages-NNNNNN.jsonl`.

**What remains** are the lines of an export's file that has lost both its name and its manifest. Take two histories: a passage is listed, walled and deleted, or it never exists. A backup holds only passages, so both give the same
backup and the same restored cluster. The line then equals that of a new passage, which must load. No rule can refuse one and accept the other, unless the line records a file, and those are refused.

**Cost.** A later request that gives a deleted ID another value in a wall's field gets a 409, even if no wall hid the old one. Someone with a disk can test a
guess of one field alone. Only clusters with walls do the extra work. With one wall, 2 shards and 3 cores of a busy machine, 40,000 bulk deletes of plain
passages took 1.30 to 1.70 s instead of 0.89 to 1.44 s, and as many new puts 0.82 to 0.93 s instead of 0.66 to 1.09 s (four alternating runs each).

**Tests.** `tests/security/test_wall_lifting.py`, `tests/backup/test_export_after_restore.py`, and `test_export_revives_no_passage_that_was_deleted_before_its_wall`.
