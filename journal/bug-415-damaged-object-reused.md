# Bug 415: an incremental backup reused a damaged object

**Found by** the authors (models), who stated it as a limit in the manual.

**How it showed.** After a bit of a pack had flipped, each later backup succeeded, and none could be restored.

**Cause.** A backup read only the directories of its base's packs.

**Fix.** The index stores a **stamp** for each pack: a hash of a file's size and status change time, or of an S3 object's entity tag. A node decrypts and checks the reused blocks of each pack whose stamp
has changed, and uploads the documents of a damaged one again. That finds every write, truncation, replacement and bad copy with the next backup. The stamp needs cluster version 2.

A medium that flips a bit by itself changes no stamp, and only reading the bit can find it. So a node also checks all packs of a shard whose backup has up to 32 MiB, and otherwise one eighth, which rotates
with the backup's sequence number. Such damage in a large shard is repaired within eight consecutive backups, and those before still succeed.

| Option | Result |
|---|---|
| Read everything | Each increment would download the whole backup. Not built. |
| Only the rotating eighth | The first fix. Up to seven backups reused an overwritten pack. |
| Compare a pack's time with that of the base's index | It needs no new field, but misses damage during the base's backup. With the start object's time, the first increment would download everything. Not built. |
| The modification time | A copy can preserve it. |

**Cost.** Each increment downloads up to 32 MiB of a shard, or about an eighth of a larger one. The uploads are unchanged. A stamp takes one request for each pack, and the first increment after the finalization or after a
copy of a directory checks all packs.
Before the stamps, an increment without changes of 50,000 passages (33 MB, two shards, a local directory, three busy cores) took 0.14, 0.15 and 0.20 s, against 0.10, 0.09 and 0.09 s under 0.3.0.

**Tests.** `test_incremental_backup_reuses_no_damaged_pack` and `test_incremental_backup_reuses_no_overwritten_pack_of_a_large_shard` in `tests/backup/test_damaged_storage.py`. A silent fault is an expected failure in `tests/known_bugs/test_backup_bugs.py`.
