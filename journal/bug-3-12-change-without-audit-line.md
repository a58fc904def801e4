# Bug 3.12: an interrupted write changed passages without an audit line

**Found by** independent testers (models) of the gateway, of client histories and of the operator's tools. A gateway that was stopped during
a bulk write or a delete by filter left thousands of changes and no line. After a timeout, the line omitted the batch whose reply was lost.

**Cause.** Each handler recorded its own IDs, after the effect, and most only if the shard had acknowledged it.

**Fix.** Every batch of every route goes through `write_to_shard`. That function syncs a line with the batch's IDs before it sends the batch,
and sends nothing if the sync fails. The router does the same for an administrator's command, although that intent has only the key, method
and path. Flushing at shutdown was rejected, because it does not cover a kill or a power loss.

Intents have their own status and field names, so a program that reads `deleted_ids` does not mistake an attempt for a change. They do not
repeat the filter, which may have 1 MiB, and would be copied for each batch.

**Cost.** With API keys, each batch waits for one more sync, and a write's IDs are logged twice. The time was not measured. A gateway whose
log fails applies no write and no command, not even a revocation. The log's format is version 2.

**Tests.** The first three of `tests/security/test_audit_log.py`.
