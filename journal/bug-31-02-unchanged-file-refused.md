# Bug 31.2: an unchanged Chinese contract needed `--amend`

**Found by** a reviewer of the splitter's fixes, and by two independent testers as bug 25.9 (all models). No release had the bug.

**How it showed.** `load` said that a file "would change its text" if the stored passages of its document had the same characters, but were cut at
other positions without white space. Splitters of different releases do that to Chinese text.

**Cause.** The comparison joined the words of all passages with spaces, so each cut added one.

**Fix.** It ignores all white space.

**Cost.** A file that differs only in white space counts as the same contract, even where that joins two words.

**Test.** `test_unchanged_file_replaces_passages_that_were_cut_between_other_characters` in `tests/cli/test_file_identity.py`.
