# Bug 48.1: a file that was converted again still left its wall

**Found by** an independent tester of the clients (a model).

**How it showed.** A walled contract was converted again with other line breaks. `load` accepted it if the wall named the old ID, if it ran in
another directory, or if the new name was `x.txt` or `x.pdf.txt` for a stored `x.docx.txt`.

**Causes.** The fix of 43.1 derived a former name in one direction, and only from the path in the current directory. The gateway skipped walls on
an ID if the stored document had another source, which a former name always has.

**Fix.** Every spelling of the path gets every other ending. Another source excuses only a document with the same file name.

**Cost.** Another contract with such a name needs the stored one's fields, or `--allow-wall-removal`. A line names about six times as many
possible duplicates, so loading 2,000 files of one sentence takes 2.5 s instead of 0.7 s (one run).
Beyond 1,000, as for a path of about 30 directories, the shortest spellings get no other endings.

**Not changed.** The digests of passages depend on white space, so a file with both another name and other line breaks is a new contract, as
the manual says.

**Test.** `test_file_that_is_converted_again_stays_behind_its_wall` in `tests/cli/test_file_identity.py`. Nine of its ten cases failed before.
