# Bug 410: a full repository could not be pruned

**Found by** an independent tester (a model).

**How it showed.** After a backup had failed on a full disk, a prune freed nothing, so no backup succeeded again. With an older failed backup, the prune itself failed.

**Cause.** An unfinished backup might reuse any pack, so all stayed. Aborting one needs a new object, which the prune wrote before it deleted anything.

**Fix.** From cluster version 2 on, the start object names the one base of a backup, so a prune deletes all packs but those of the kept backups and the unfinished one's own. It removes complete backups
before it aborts any. `--abort-unfinished` also removes the latest unfinished backups, such as those of 0.3.0.

Aborting them by default was rejected, because a nightly prune would end a running backup. In the simulation, a first version made an aborted backup report a missing index instead of its removal.

**Cost.** The start object and manifest of an aborted latest backup stay until another backup begins. An abort still needs room for one small object.

**Tests.** `test_unfinished_backup_keeps_only_its_own_data_until_it_is_aborted` and `test_prune_frees_space_on_a_full_disk` in `tests/backup/test_damaged_storage.py`, and `RepositorySimulation`, which mixes both kinds of start object.
