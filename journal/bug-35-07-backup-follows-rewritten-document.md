# Bug 35.7: a backup did not end while a large document was rewritten

**Found by** an independent tester of the fixes of keys, backups and phrases (a model). The fix of bug 26.1 caused it, so no release had it.

**How it showed.** A document of 116 MB was updated without a pause. The backup was still running after 60 s, instead of ending in 11 s.

**Cause.** Each reply held 32 MiB, and each update gave all passages new versions.

**Fix.** The command doubles the limit whenever it gets a passage twice, up to 512 MiB. A backup still waits for a pause in the rewrites of a
larger document.

**Test.** `test_backup_ends_although_a_large_document_is_rewritten_before_every_reply` in `tests/backup/test_large_documents.py`, which failed
before the fix.
