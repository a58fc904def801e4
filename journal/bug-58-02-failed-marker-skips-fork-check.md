# Bug 58.2: a failed creation of `published` disabled the fork check

**Found by** an independent tester of the fixes for damaged databases (a model).

**How it showed.** A forked, unreadable database had no `published`, and its shard had moved. After one ENOSPC, an erasure deleted the only
copy of a write.

**Cause.** The quarantine only logged its failure to create the file. Since the fix of bug 56.2, a `database.corrupt` without it is not
compared.

**Fix.** The quarantine fails, and is repeated later.

**Cost.** The rebuild waits until the node can create the file.

**Test.** `test_database_is_not_quarantined_without_published` in `tests/storage/test_forked_damage.py`. The simulator has no files.
