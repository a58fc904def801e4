# The audit log omitted passages that a document write deleted

**Found by** an independent tester (a model).

**How it showed.** One client added passages to a document while another deleted or amended it. About 45% of the deleted passages were in no intent and no `deleted_ids`.

**Cause.** The gateway listed the passages that it had read, and the shard deleted those that it had when the entry applied.

**Fix.** With an audit log, the shard skips the write unless it would delete exactly the listed passages. The gateway then reads again, and records another
intent. Returning the IDs in the reply was rejected, because the intent has to name them before the change.

**Cost.** Such a write takes another round whenever a concurrent one adds or removes a passage of its document. It needs cluster version 2.

**Tests.** `tests/security/test_audited_deletes.py`.
