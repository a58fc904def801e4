# Bug 68.1: little disk space at the upgrade let an erasure delete a forked `database.corrupt`

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** A release had left a `database.corrupt` with readable logs and the only copy of a write. The node's first start after the
upgrade had 3 MB free. The next erasure deleted the write, even after a restart with enough space.

**Cause.** The fix of [60.1](bug-60-01-interrupted-salvage-blocks-erasures.md) opened a temporary copy of that database, and treated an I/O error of
the copy like an unreadable log. The node then wrote `handed-over`, and never tried again.

**Fix.** That of [66.1](bug-66-01-fork-under-the-first-release.md), with its cost. The node keeps the directory without copying or opening it. If it
cannot write `forked`, it tries again, and erasures wait meanwhile.

**Test.** `test_quarantine_of_a_release_is_retained_despite_a_full_disk` in `tests/storage/test_forked_damage.py` fails the write of the marker,
because there is no copy any more. The finder's script now keeps the write with 3,000 and with 6,500 KiB free.
