# A read error made a rewrite empty an intact pack

**Found by** an independent tester of the storage layer (a model).

**How it showed.** On a cluster with one replica, reads of a pack returned `EIO` for 4 s during an erasure. The erasure succeeded, and all
texts of the pack were gone.

**Cause.** `EIO` counted as damage. A rewrite keeps the bytes of a damaged text, but a failed read has none, so it stored empty blocks and
renamed the result over the only copy.

**Fix.** A pack distinguishes bytes that fail their checksum from a read that returned none. It continues a short read, because the kernel
reports a bad sector only on the next call. A rewrite ends without changing the file if it cannot read a live text for which it has no copy,
and is tried again every 2 s. A pack whose opening met a read error is opened again in the same way.

**Cost.** An erasure waits while a live text is unreadable and no replica has a copy. Deleting or rewriting that passage ends the wait.

**Test.** `test_erasure_waits_until_read_errors_end` in `tests/storage/test_last_text_copy.py`.
