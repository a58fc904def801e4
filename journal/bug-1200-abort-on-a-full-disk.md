# Bug 1200: a backup that filled its repository could not be aborted

**Found by** an independent tester (a model). It is the remainder of bug 410.

**How it showed.** A repository had one complete backup. The next, of 100 or more shards, failed with 0 bytes free. `prune --abort-unfinished` then failed with "No space left on device", and so did
each later backup.

**Cause.** An abort must create a manifest before it deletes anything of that backup. The small objects of many shards, and their retries, use up whatever a failed large object frees.

**Fix.** Before its start object, a backup stores an aborting manifest as `manifests/template`. If a directory store cannot write an object, and the template of that directory has the same bytes,
it creates the object as a hard link to the template. That needs no data block, and never replaces a manifest, so the race between an abort and a commit is decided as before.

Two options were rejected without being built:

- A reserve file that the prune deletes. A backup that is still retrying, or another user of the disk, can take the freed blocks first.
- Deleting the start object without a manifest. The backup may have been acknowledged since the prune read it.

**Cost.** One more small write at the start of a backup, also in S3, where the template is unused. A link still fails if its directory needs another block. A repository in which only
0.3.0 has started backups has no template, so an abort there needs one free block.

**Tests.** `test_prune_aborts_backups_on_a_full_disk` in `tests/backup/test_damaged_storage.py`, which also checks that a damaged template is not linked. `RepositorySimulation` runs with the template.
