# A request that recreated a document could not amend it

**Found by** an independent tester (a model). The fix of bug 311 caused it, and no release had it.

**How it showed.** One line recreated a deleted document, and the next one, which put it behind a wall, got a 409.

**Cause.** The gateway compared every line with the hashes of the deleted passages. So did the shard, which sees only the combined effect of the lines.

**Fix.** Only the first accepted line is compared with the hashes, and later ones with their predecessor. The gateway adds a verdict on those hashes to the
first passage, which the shard accepts while they are still the stored ones.

**Cost.** The log entry of a document with deleted passages has a copy of their merged hashes.

**Tests.** `tests/security/test_wall_lifting.py`.
