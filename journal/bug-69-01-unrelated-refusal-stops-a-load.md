# Bug 69.1: a refusal that concerned no copy stopped a load

**Found by** an independent tester of the fixes for loading (a model).

**How it showed.** A walled key loaded a directory with one hidden file, which got a 403. Once a visible contract from the same template was
edited, no file was written any more. A file that was refused for its source had the same effect.

**Cause.** The check of [62.3](bug-62-03-repeated-load-accepts-refused-file.md) listed every similar document of a refused file.

**Fix.** It lists only the documents whose fields or wall would refuse the file. That comparison needs the file's own document. If that is hidden,
the reply must not depend on it, so only documents with the file's source or all of its passages are listed.

**Cost.** A walled key's load no longer stops for a visible contract that was both edited and moved to a hidden path. Without the hidden text, that
looks the same as this bug's case. The manual says to load a renumbered data room with a key that sees all of it.
`test_edited_file_at_a_hidden_path_stays_refused_after_a_walled_load` shows this, and is expected to fail.

**Test.** `test_hidden_file_does_not_stop_the_amendment_of_a_similar_contract` and
`test_file_with_another_source_does_not_stop_the_amendment_of_a_similar_contract` in `tests/cli/test_copies_in_one_load.py`.
