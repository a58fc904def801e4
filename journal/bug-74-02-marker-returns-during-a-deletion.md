# Bug 74.2: an erasure recreates the marker of a directory that is being deleted

**Found by** an independent tester of the fixes for storage (a model).

**How it shows.** The operator's deletion of a retained `database.corrupt` removed the markers 3 s before the tables. The waiting erasure recreated
`forked`, so the directory remained until a second deletion. It was not seen with a plain `rm -rf`.

**Cause.** Since [bug 72.3](bug-72-03-unmarked-quarantine-of-a-release.md), an erasure marks a directory that has tables but no marker.

**Fix.** The erasure refuses such a directory without writing the marker. A start, and a rename to make room for another quarantine, still write it.

**Test.** `test_erasure_recreates_no_marker_while_the_operator_deletes_a_quarantine`, which failed before the fix.
