# Bug 56.4: an erasure succeeded beside another program's copy of a pack

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A killed `rsync` had left `texts/0/.000000.pack.Ab3xYz`. `erase --wait` succeeded, and the file kept 8,192 deleted texts.

**Cause.** Since the fix of [bug 50.3](bug-50-03-foreign-files-behind-links.md), a start keeps foreign files, and no erasure looked for them.

**Fix.** An erasure waits for, and names, any foreign entry below `texts` or `vectors`, and any that is named after a table, log or manifest.
It does the same for every foreign entry in `database.corrupt`, which it used to delete, also on a mount point.

**Cost.** A harmless file there also blocks erasures until the operator moves it.

**Test.** `test_erasure_waits_for_a_foreign_file_and_keeps_it` in `tests/storage/test_erasure.py`.
