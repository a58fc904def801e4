# Bug 39.1: an erasure missed a damaged database behind a symbolic link

**Found by** an independent tester of the fixes for recovery (a model).

**How it showed.** `database` was a link to another disk, and its manifest was damaged. After the rebuild, `erase --wait` succeeded while the link's
target still held a deleted passage.

**Cause.** The node renamed the link to `database.corrupt`, and the erasure deleted only the link.

**Fix.** The node writes the marker `quarantined` into the target before the rename. The erasure empties a target with that marker, and then deletes the
link. If the target lacks the marker, has an entry that no database has, or contains the live database, the erasure waits with a message that names the link.

Renaming the target was rejected, because it may be a mount point, or its parent may not be writable.

**Cost.** The new database is still created in the data directory, and not on the other disk. The node logs that. A link without a target is just deleted.

**Tests.** `test_erases_a_damaged_database_behind_a_symbolic_link` and `test_erasure_deletes_no_other_directory_behind_the_link_of_a_damaged_database` in
`tests/storage/test_erasure.py`.

**Simulator.** It does not run the changed code, because it has no files or links.
