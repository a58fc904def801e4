# Bug 69.3: the inputs after a stopped load were written

**Found by** an independent tester of the fixes for loading (a model).

**How it showed.** `load --documents room notes.jsonl mail` stopped `room`, and stored `mail/signed.txt` without a wall. That file was a copy of a
withheld amendment of a walled lease.

**Cause.** The stop of [62.3](bug-62-03-repeated-load-accepts-refused-file.md) ended only one run of consecutive text files.

**Fix.** It ends the command, which names each later input as not loaded.

**Cost.** Unrelated later inputs wait too.

**Test.** `test_stopped_load_writes_no_later_input` in `tests/cli/test_copies_in_one_load.py`.
