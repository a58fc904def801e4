# Bug 67.1: a second interrupted delete made a restored remainder readable

**Found by** an independent tester of the fixes for changes by filter (a model).

**How it showed.** A delete by filter was interrupted during a backup, and the restored cluster refused the partly deleted contract. Another delete
then marked that contract, and was interrupted before it reached it. A read now answered 200 with 85 of 150 passages.

**Cause.** The shards listed the backup's own delete lines as recent single deletes. The fix of [65.1](bug-65-01-restored-remainder-is-read.md) ignored
them only while the mark had no versions, and the second delete added versions to it.

**Fix.** The log entry that ends a shard's restore evicts all its listed deletes. That includes those which emptied the target, so the special case of
65.1 is removed. The list's other readers, the repetitions of document writes, treat an evicted delete as possible for every ID, and so still undo none.
No release has this list, so their entries keep their outcome.

**Cost.** A document write that began before a restore and is repeated after it gets a 409 in more cases.

**Test.** `test_second_interrupted_delete_leaves_a_restored_remainder_unreadable` in `tests/api/test_filter_marks.py`, which failed before the fix.
