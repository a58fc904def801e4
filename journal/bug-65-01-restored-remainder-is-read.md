# Bug 65.1: a restored cluster returned the remainder of a partly deleted contract

**Found by** an independent tester of recorded histories (a model).

**How it showed.** A delete by filter was interrupted while a backup ran. The original cluster refused to read the partly deleted contracts, but the
restored one answered 200 with as little as 1 of 150 passages. A target that had been emptied with delete lines did the same.

**Cause.** A passage does not count as missing if a single delete of it is later than the mark's version for its shard. A restored mark has no
versions, which were read as zero. So every listed delete was later, including the backup's own delete lines.

**Fix.** A delete is later only if the mark has a version for that shard. The comparison for updates already ignored the versions of a restored mark.
That was incomplete, and the fix of [67.1](bug-67-01-second-delete-unmarks-a-remainder.md) has replaced it.

**Cost.** None. A backup has a mark only for a document that is partly deleted.

**Test.** `test_restored_mark_ignores_the_single_deletes_of_the_target`, which failed before the fix.
