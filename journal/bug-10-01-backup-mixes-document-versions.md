# Bug 10.1: a backup mixed two versions of a document

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** An amendment shortened a contract from 8 clauses to 3 during a backup. The restored contract had the 3 new clauses and the 5
removed ones.

**Cause.** The export follows the versions of live rows, so it sees overlapping puts but no deletes. The shards also end at different times.

**Fix.** After the pages, `backup` finds the documents that were written meanwhile, reads each again under its lock, and appends delete lines for its
other passages. `docs/internals/backup.md` has the steps and the argument. A document whose last write has failed is a mixture in the cluster
itself, so the backup carries its mark, and the restored cluster refuses to present it too.

Three designs were rejected unbuilt. A lock on all documents would stop their writers for the whole backup. A pinned snapshot on each shard would not
survive a failover, and would delay erasure. Waiting for the running writes at both ends would wait for updates by filter, which may take hours.

**Cost.** If any write overlaps a backup, the command reads its own files again, twice if a document has changed, and the changed shards list the IDs of
the pages with documents. Reading a changed document takes its lock, so all shards must accept writes. The backup format is version 3.

**Tests.** The first two of `tests/backup/test_overlapping_changes.py`, and `test_restored_mixture_is_not_read_as_the_document` in
`tests/api/test_repeated_changes.py`.

**Later.** [13.5](bug-13-05-backup-needed-writes.md) avoids the lock for idle documents, and [13.7](bug-13-07-backup-omits-document.md) is open.
