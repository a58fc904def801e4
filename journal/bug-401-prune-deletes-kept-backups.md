# Bug 401: a prune deleted backups that it had to keep

**Found by** an independent tester (a model).

**How it showed.** A prune of a copy that lacked `started/` deleted every backup, and succeeded. Another removed the only intact backup, and then failed on a missing index of the one that it kept.

**Cause.** A missing start object was the only evidence of a removal, and the kept backups were read last.

**Fix.** No prune deletes the greatest start object, so an object of a later backup stops it. An earlier manifest without a start object is subject to the retention policy. Before it
removes a backup, a prune reads the indexes of all that stay, and the model and pack directories of the latest.

Two designs were rejected unbuilt. A tombstone for each removal cannot be written on a full disk, and 0.3.0 has written none. An error for each manifest without a start object would
stop all prunes after an interrupted one.

**Cost.** One more listing of three prefixes, and one ranged read for each pack of the latest backup. A prune does not read the blocks, so it misses a flipped bit.

**Tests.** The first three tests of `tests/backup/test_damaged_storage.py`, and `RepositorySimulation`.
