# Bug 62.3: repeating a refused load exposed a contract

**Found by** an independent tester of the clients (a model).

**How it showed.** The walled `1.txt` became `2.txt`, and another contract became `1.txt`. The first load refused `2.txt`. The same command then
exited with 0, and the walled key read `2.txt`.

**Cause.** The first load replaced the text of `1.txt`, which was the only reason to refuse `2.txt`.

**Fix.** The check of [62.2](bug-62-02-copy-in-a-concurrent-request.md) names the documents that each refused file may copy, and those from which
an amendment would remove text. If a document is in both sets, `load` writes none of the files.

The first plan was to hold back only that amendment. It was dropped before it was built: a new file that copies the amendment's new text would
then be compared with nothing, and a held file may itself be the copy of another replaced document.

**Cost.** While a refused copy lies beside its original, an edit of the original stops the whole load, even if enough text remains to recognize the
copy. An unchanged original does not. Files that are loaded by separate commands are not protected, because replaced texts are not remembered.

**Test.** `test_renumbered_file_is_refused_until_it_has_its_fields`, `test_swapped_files_can_be_loaded_with_their_fields` and
`test_refused_copy_of_an_unchanged_file_does_not_stop_the_load` in `tests/cli/test_copies_in_one_load.py`.
