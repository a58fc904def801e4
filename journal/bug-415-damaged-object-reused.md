# Bug 415: an incremental backup reused a damaged object

**Found by** the authors (models), who stated it as a limit in the manual.

**How it showed.** After a bit of a pack had flipped, each later backup succeeded, and none could be restored.

**Cause.** A backup read only the directories of its base's packs.

**Fix.** Partial. A node decrypts and checks the reused blocks, and uploads the documents of a damaged pack again. It does so for all packs of a shard whose backup has up to 32 MiB, and otherwise for
one eighth, which rotates with the backup's sequence number. Damage in a large shard is thus repaired within eight consecutive backups, and those before still succeed.

Reading everything would make each increment download the whole backup. A stored checksum of the server was rejected unbuilt: a directory has none, and it says nothing about later damage.

**Cost.** Each increment downloads up to 32 MiB of a shard, or about an eighth of a larger one. The uploads are unchanged.
An increment without changes of 50,000 passages (33 MB, two shards, a local directory, three busy cores) took 0.14, 0.15 and 0.20 s, against 0.10, 0.09 and 0.09 s under 0.3.0.

**Tests.** `test_incremental_backup_reuses_no_damaged_pack` in `tests/backup/test_damaged_storage.py`. The rest is an expected failure in `tests/known_bugs/test_backup_bugs.py`.
