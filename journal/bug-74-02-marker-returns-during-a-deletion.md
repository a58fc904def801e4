# Bug 74.2: an erasure recreates the marker of a directory that is being deleted (open)

**Found by** an independent tester of the fixes for storage (a model).

**How it shows.** The operator's deletion of a retained `database.corrupt` removed the markers 3 s before the tables. The waiting erasure recreated
`forked`, so the directory remained until a second deletion. It was not seen with a plain `rm -rf`.

**Cause.** Since [bug 72.3](bug-72-03-unmarked-quarantine-of-a-release.md), an erasure marks a directory that has tables but no marker.

**Why it is open.** There was no time to try a fix, which would refuse without writing the marker. Undoing that of 72.3 would lose data.

**Test.** `test_erasure_recreates_no_marker_while_the_operator_deletes_a_quarantine` is expected to fail.
