# Bug 56.2: an upgrade marked a release's `database.corrupt` as forked

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A release had rebuilt a damaged database. After the upgrade that node started last, and every erasure waited for the
operator, although nothing had forked.

**Cause.** The directory had neither `published` nor `handed-over`. Since `7b28757c`, the node compared it with recoveries that came after its
quarantine, and it had been absent from the upgrade's own. A crash during the deletion of `database.corrupt` could leave the same state.

**Fix.** A quarantine creates `published` if it is missing, and a deletion removes it first. A `database.corrupt` without it is not compared
again. Its packs are still handed over.

**Cost.** A release's `database.corrupt` is erased without a comparison, as that release would have done. See
[bug 58.3](bug-58-03-forked-quarantine-of-a-release.md).

**Second fix.** If `database.corrupt` was itself a link, its files were still deleted in any order. Now `published` goes first there too, as
`test_deletion_of_a_linked_damaged_database_starts_with_published` in `tests/storage/test_erasure.py` shows.

**Test.** `test_quarantine_of_a_release_or_an_interrupted_deletion_is_erased` in `tests/storage/test_forked_damage.py`. The case
`manifest+unlink` there shows that a forked database is still kept if it has lost `published`.

**Later change.** Erasing a release's `database.corrupt` could lose writes. Since [bug 66.1](bug-66-01-fork-under-the-first-release.md), an erasure waits for
it on purpose if it has a table or a write-ahead log. An interrupted erasure still resumes by itself.
