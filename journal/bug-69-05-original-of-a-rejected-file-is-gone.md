# Bug 69.5 (open): a rejected file is accepted once its original is gone

**Found by** an independent tester of the fixes for loading (a model).

**How it shows.** A walled contract is renumbered, and its new file cannot be read, such as a truncated gzip file. The load overwrites its old
path. Once the file is repaired, the next load stores it without the wall's field. The same happens if a later JSON Lines input of the first load
deletes the original of a refused file.

**Cause.** Only the stored text shows that the file is a copy. The check of [62.3](bug-62-03-repeated-load-accepts-refused-file.md) cannot compare
an unreadable file, and does not cover JSON Lines.

**What was tried.** A trial build stopped the load if a file was unreadable and any amendment removed text. The tester's script passed. But a
directory with one unrelated file that was not UTF-8 then got none of its files written after an ordinary edit, so the trial was dropped.
Stopping only for an amendment that replaces most passages was not built: every edit of a document with one passage does that. Nothing was built
for the delete. A fix for both must remember the digests and fields of removed texts.

**Test.** `test_rejected_file_stays_refused_after_its_original_is_gone` in `tests/cli/test_copies_in_one_load.py` is expected to fail.
