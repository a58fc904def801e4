# Bug 36.1: a repetition acknowledged a contract that it never stored

**Found by** an independent tester of the fixes for documents (a model).

**How it showed.** An amendment from `state=draft` to `state=signed` was interrupted before it reached its document. A delete of `state=draft`
removed the old version. The repetition acknowledged the line, and the contract was absent, although both orders of the two requests keep it.
The same followed a delete by a key whose wall hides the new contract.

**Cause.** If another request had removed or replaced the row of an unfinished write, the repetition inferred from the stored passages whether
that request had superseded its line. An absent document always counted as superseded. But the stored passages do not show which filter or wall
the delete had.

**Fix.** The inference is gone. The invariant is that a repetition acknowledges a line only if its own change has applied all the line's
mutations, apart from those that a later put has replaced, or if the line deletes a document that is absent. A line that can neither be shown
complete nor be continued gets a 409, as it already did in a group that had not begun. The change's record now lists the indexes that each line
deletes, so completeness does not depend on a row that others may replace.

**Designs that were rejected.** Neither was built.

- Acknowledging the line after a delete of whole documents needs the kind of each delete, and its key's wall, in a row that outlasts the document.
- Acknowledging a line of which some passage was applied fails if a delete removes that passage, and an amendment then copies the old metadata.

**Cost.** An incomplete line that a later amendment or delete did supersede now gets a 409 instead of a success. The stored result is the same.
A repetition that finds complete lines commits one more entry on shard 0 for their group. No release has these records.

**Test.** `tests/api/test_repetition_orders.py` runs all 1,800 sequences of an interrupted write and two more requests, with the repetitions in
both orders, and searches a serial order for each. With the repetitions in their original order, 45 had none before the fix.
`test_delete_from_outside_the_wall_drops_no_line_silently` in `tests/api/test_interrupted_groups.py` covers the wall.

`test_interrupted_amendment_stays_replaced_by_a_later_write` and `test_repetition_creates_no_document_that_a_filter_has_deleted_by_its_id`
required the inferred success. They now require the 409, and check the same stored state.
