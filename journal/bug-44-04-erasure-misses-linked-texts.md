# Bug 44.4: an erasure missed the linked texts of a damaged database

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** `database/texts` was a symbolic link, and the manifest was damaged. `erase --wait` succeeded while the target still held a deleted
passage. The tester also suspected that an erasure deletes live files in a marked target that is reused through such a link. A test confirmed that the
erasure did not wait there.

**Cause.** The erasure followed only a link at the top, and compared only that path with the live database.

**Fix.** The node writes a marker with the names of the entries into every directory behind a link. Any node removes those markers from the directories
of the database that it opens. The erasure deletes only marked entries, and nothing whose device and inode numbers the live database reaches.

**Cost.** The markers are written after the intact shards are copied. After a crash before that, or if a single file is a link, the erasure waits for
the operator and names the link.

**Tests.** `test_erases_the_linked_texts_of_a_damaged_database` and `test_erasure_deletes_no_live_texts_in_a_marked_link_target` in
`tests/storage/test_erasure.py`. No test uses a bind mount.

**Simulator.** It does not run the changed code, because it has no files or links.
