# Bug 44.5: a link target that could not be emptied prevented the next rebuild

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** The target of a quarantined link had another entry, or lacked its marker. When the new database was damaged too, the node never rebuilt.

**Cause.** A quarantine first deletes the earlier `database.corrupt`, and fix 39.1 made that fail for such a target.

**Fix.** The node renames a database that it may not delete to `database.corrupt-ID`. An erasure treats that like `database.corrupt`.

**Cost.** The retained database takes disk space until the operator resolves the conflict.

**Test.** `test_link_target_with_another_file_does_not_prevent_a_second_rebuild` in `tests/storage/test_erasure.py`.

**Simulator.** It does not run the changed code, because it has no files or links.
