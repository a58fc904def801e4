# Bug 50.3: a start and an erasure deleted the operator's files behind a link

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `database/texts` or `database/vectors` was a link to a directory that also held a backup, and a link to original contracts.
Every start deleted the backup, also in release `183e2a3`. After a damaged manifest, an erasure deleted the contracts too.

**Cause.** A start deleted every entry of those directories that no shard used, and did the same in `processes` and each shard's directories.
The fix of [bug 44.4](bug-44-04-erasure-misses-linked-texts.md) checked names only at the database's top level, and followed every link below it.

**Fix.** `is_database_entry` knows the names that a node creates at every level. All of those deletions, and the walk through a damaged
database, use it. A start leaves other files alone. An erasure that finds one behind the link of a damaged database waits, as documented.

**Cost.** A start no longer removes what other programs leave there, such as a temporary file of `rsync`. An erasure waits for such files,
also in `database.corrupt` itself: see [bug 56.4](bug-56-04-erasure-ignores-foreign-copy.md).

**Test.** `test_neither_start_nor_erasure_deletes_foreign_files_in_a_linked_subdirectory` in `tests/storage/test_erasure.py`.
