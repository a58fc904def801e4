# Bug 69.4 (open): an amendment copies a new file that a wall hides by its ID

**Found by** an independent tester of the fixes for loading (a model).

**How it shows.** A key has `--deny document=room/merger.txt`. One load creates that document, and gives the stored `notes.txt` the same text. It
exits with 0, and the key reads the text in `notes.txt`.

**Cause.** Since [62.4](bug-62-04-copy-before-its-amendment.md), amendments are written before new documents. Before that, the amendment was
refused if its name sorted later.

**What was tried.** In a trial build, the check put each new document that a wall hides into the amendments' phase. The tester's script passed,
but 62.4 came back. With `access=restricted` on `notes.txt`, `merger.txt` was stored first without that field, and a key with
`--deny access=restricted` read it. The present order refuses it. The trial was dropped, because either order leaks for one of the walls. A fix
must compare the new texts with each other, as for [62.6](bug-62-06-two-amendments-with-one-new-text.md). That was not built.

**Test.** `test_amendment_does_not_copy_a_new_file_that_is_hidden_by_its_id` in `tests/cli/test_copies_in_one_load.py` is expected to fail.
