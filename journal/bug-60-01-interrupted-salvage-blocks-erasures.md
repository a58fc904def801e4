# Bug 60.1: a crash at the first start after an upgrade blocks erasures

**Found by** an independent tester of the fixes for admission and damaged databases (a model).

**How it showed.** A release had left a `database.corrupt` without a readable log. Its node started last, and was killed while it opened that
database. The next start marked it as forked, and erasures waited for the operator. Nothing was lost.

**Cause.** The fix of [58.3](bug-58-03-forked-quarantine-of-a-release.md) opened the database, which created an empty `published`, and removed
that file only afterwards.

**Fix.** The node opens a copy, and writes `published` atomically once it has a record from a log. The next start or an erasure deletes a copy that
a crash has left.

**Cost.** That of the copy in 58.3.

**Test.** `test_quarantine_of_a_release_is_erased_after_a_crash_while_it_is_opened` in `tests/storage/test_forked_damage.py` kills the node right
after the creation of the empty file, and failed before the fix. Its first version wrote that file by hand. No fix may pass that version,
because the quarantine of an unreadable forked database leaves the same files. The simulator has no files.

**Later change.** Since [bug 66.1](bug-66-01-fork-under-the-first-release.md), a node keeps a release's `database.corrupt` on purpose, without
opening it. That removed this fix and its test.
