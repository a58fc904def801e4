# Bug 901: `--only-missing` undid an amendment

**Found by** an independent tester (a model).

**How it showed.** An amendment removed a contract's last clause and kept its metadata. A later restore of another document brought the clause back.

**Cause.** The remaining passages had the backup's texts and metadata, so the document counted as unchanged.

**Fix.** An amendment rewrites all passages, and a delete rewrites none. If the end of a document is missing, the gateway reads the version of its first passage, and skips the document if that is later than the
backup. The versions of another cluster prove nothing, so its backups never complete the end of a document.

A condition in the shard was rejected unbuilt, because it would work only from cluster version 2 on.

**Cost.** One read for each document that lacks its end. A document whose first passage an earlier restore has added counts as changed too. An amendment between that read and the write is missed if it changes
no text and no metadata.

**Tests.** `test_amendment_that_removed_the_last_clause_stays` in `tests/backup/test_only_missing_rules.py`.
