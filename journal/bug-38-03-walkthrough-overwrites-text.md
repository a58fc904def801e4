# Bug 38.3: the walk-through's conversion dropped contracts

**Found by** an independent tester of the clients and packages (a model).

**How it showed.** The text of the draft `supply.docx` replaced that of the signed `supply.pdf`, and `LEASE.PDF` was not loaded.

**Cause.** Both commands of step 1 wrote `supply.txt`, and their patterns matched only lowercase extensions.

**Fix.** The patterns ignore case, and `.txt` is appended to the whole name.

**Cost.** The new commands give other document IDs, so a directory that the old ones converted needs the step in the changelog.

**Test.** `test_every_original_gets_its_own_text_file` in `tests/cli/test_converted_files.py` runs the commands from the page itself. The tests now
need `pandoc` and `poppler-utils`.
