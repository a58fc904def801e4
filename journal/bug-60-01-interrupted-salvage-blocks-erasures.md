# Bug 60.1: a crash at the first start after an upgrade blocks erasures (open)

**Found by** an independent tester of the fixes for admission and damaged databases (a model).

**How it shows.** A release has left a `database.corrupt` without a readable log. Its node starts last, and is killed while it opens that database. The next start
marks it as forked, and erasures wait for the operator. Nothing is lost.

**Cause.** The fix of [58.3](bug-58-03-forked-quarantine-of-a-release.md) opens the database, which creates an empty `published`, and removes that file only afterwards.

**Not fixed.** No fix was built. A marker that records the file's absence before the opening should do. Undoing 58.3 would lose writes again, which is worse.

**Test.** `test_quarantine_of_a_release_is_erased_after_a_crash_while_it_is_opened` in `tests/storage/test_forked_damage.py` creates that state, and is expected to fail.
