# Bug 11.2: a copy of a contract that `5c69bda` had loaded left its wall

**Found by** an independent tester of the fixes to the value rules and the loader (a model).

**How it showed.** After an upgrade, a renamed directory was loaded without metadata. 32 of 350 contracts became visible to a key with `deny
client=acme`.

**Cause.** The copy check of bug 3.15 compares the hashes of passages, and `5c69bda` split the texts differently.

**Fix.** The gateway keeps that release's splitter, and looks up the passages of both splits. The better match counts, scaled to the present
number of passages, so that identical documents rank alike whichever release stored them.

An upgrade step that reloads every file was rejected, because a skipped step would leak. A digest that ignores passage boundaries would have
to be computed for every stored document, across all shards.

**Cost.** Each loaded text file is split twice, and the gateway holds its text once more until the lookup ends. This was not measured.

**Test.** `test_copy_is_recognized_in_the_passages_of_release_5c69bda` in `tests/cli/test_file_identity.py`.
