# Bug 67.2: a refused repetition stopped another repetition

**Found by** an independent tester of the fixes for changes by filter (a model).

**How it showed.** Two updates were interrupted. The repetition of the first got its 409, and visited nothing. That of the second then got a 409 too,
and its document stayed unreadable. The repetition of a finished update had the same effect.

**Cause.** Since [55.3](bug-55-03-advice-for-partly-updated-document.md), an update without a target is entered in the lock table when its attempt ends without an error.
An attempt that only finds an ambiguous or finished record, or cancels the change, also ends that way.

**Fix.** The update is entered when its traversal has succeeded. The other attempts list no matches, so they confirm no values. An attempt that
visits a target is still entered before that, and the entry that stores the finished record of a successful update also enters it.

**Cost.** None.

**Test.** `test_repetition_that_visits_no_target_does_not_prevent_another` in `tests/api/test_filter_marks.py`, which failed before the fix.
