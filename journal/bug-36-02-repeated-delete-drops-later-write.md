# Bug 36.2: a repeated delete by ID dropped a later write silently

**Found by** an independent tester of the fixes for documents (a model). The fix of [33.2](bug-33-02-filter-delete-of-unwritten-document.md) had
caused it, and no release has it.

**How it showed.** A delete by document IDs removed a contract and was interrupted. A new write of that contract was interrupted too. Both
repetitions succeeded, and the contract was absent.

**Cause.** The delete's repetition removed the row of the pending write, whose repetition then acknowledged the line without writing it.

**Fix.** That of [36.1](bug-36-01-unwritten-line-is-acknowledged.md): the line gets a 409. A repeated delete still counts for its absent documents.
A row does not show whether its write began before the delete's first attempt, and ignoring such a write would bring back 33.2.

**Cost.** The write needs a new key.

**Test.** `test_repeated_delete_by_id_drops_no_later_write_silently` in `tests/api/test_repeated_changes.py`.
