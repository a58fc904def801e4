# Bug 67.3: dry runs stay slow after an update is completed with a new key (open)

**Found by** an independent tester of the fixes for changes by filter (a model).

**How it showed.** An update was interrupted, its repetition got a 409, and a request with a new key completed it. All documents were whole, but every
dry run still listed its matches: 1.0 to 1.3 s instead of 4 ms for 400,000 of them. The answers are right.

**Cause.** One mark remains, of a document that the first attempt had finished. It no longer matches, so no later attempt visits it. Since
[55.4](bug-55-04-incomplete-refusals.md), a dry run lists its matches while any update has a mark.

**Failed attempt.** We let a refused repetition remove its marks, as a completed one does, by dropping `is_ambiguous()` from `read_remaining_marks`.
This bug's test then passed, but `test_repetition_that_visits_no_target_does_not_prevent_another` failed: the partly updated contract was read with a 200.
The change was reverted. Only the passages show which marks are obsolete, and a mark has only the digest of its document's ID.
A fix needs a lookup by that digest on every shard, which was not tried.

**Workaround.** Update, write or delete the document, for example by sending the update with a filter on its new values.

**Test.** `test_update_that_is_completed_with_a_new_key_leaves_no_mark` in `tests/api/test_filter_marks.py` is expected to fail.
