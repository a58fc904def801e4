# Bug 72.3: a release's `database.corrupt` was erased if the node's start had not seen it

**Found by** an independent tester of the fixes for storage (a model).

**How it showed.** The directory held the only copy of a write. It was inaccessible at the node's start, or was moved back afterwards. An erasure deleted it.

**Cause.** Only a start marked it as forked, and the deletion tested only that marker.

**Fix.** The deletion runs `retain_released_quarantine` too, and fails if it cannot look up `published`.

**Cost.** If a deletion fails halfway in a directory without `handed-over`, the remaining tables wait for the operator. Before, they did so only after a restart.

**Test.** `test_quarantine_of_a_release_is_retained_if_it_appears_after_the_start`, which failed before the fix. The directory that
`test_foreign_file_retains_no_file_of_a_damaged_database` creates now has `published`, because it would count as a release's. The simulator has no files.
