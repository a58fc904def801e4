# Bug 1.3: a repeated document write, update or delete was applied twice

**Found by** independent testers of the clients and of recorded histories (models). The manual listed it as an exception.

**How it showed.** A proxy dropped the reply to `load --documents`. Another user deleted the contract, the command repeated its request, and the
contract was back without its wall. A repeated update undid a later one, and a repeated delete removed a later document and reported a wrong count.

**Cause.** These three routes ignored `Idempotency-Key`. They choose their mutations by a read, so the request IDs of single batches cannot
identify them.

**Fix.** Shard 0 keeps a record of each change, and every shard records which of its mutations it has applied
([replication.md](../docs/internals/retries.md)). A finished change returns its recorded result. An unfinished one
continues:

- A document write continues only in documents that no other document write or delete has followed. It leaves the passages that it has already
  written and those that a put has written since, and it keeps the values of a later update.
- An update or delete changes only matches that are older than its first attempt.

**Designs that were rejected.**

- Recording only finished requests leaves the bug in place for every crash of a gateway.
- Applying each mutation once, as a bulk request does, lets the second half of an update overwrite a whole later update.
- Comparing versions alone fails twice. An update gives the old text of a half-amended document new versions, so the mixture would stay. And an
  amendment that copies the old value of a wall's field would make a continued update skip that contract and report success. The lock table therefore
  tracks which fields any write may have copied. If a continued change has left a match, and such a copy is possible, it ends with a 409.

**Cost.** A document write commits two more entries on shard 0 before its reply, and reads once more. An update or delete with a key takes one more
lock and one more round of barriers. A shard stores 8 bytes for each passage of a document write with a key, until the record expires. The 409 is
conservative: an amendment of any document counts as a possible copy. A request that an earlier release applied left no record, and is applied again.

**Test.** `tests/api/test_repeated_changes.py`.

**Later.** The tracking of copied fields and the merging of a later update were wrong. See [13.1](bug-13-01-unchanged-matches.md),
[13.2](bug-13-02-overwritten-update.md) and [13.3](bug-13-03-undone-passage-writes.md) for the rules that replaced them.
