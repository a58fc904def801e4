# Bug 51.1: a change by filter cut a partly updated document in two

**Found by** an independent tester of the promises under faults (a model).

**How it showed.** An update that set `state=signed` lost its gateway. A delete of `state=draft` ran before the client's repetition, and both
succeeded. Five of 20 contracts kept about half of their passages, and were read with a 200. A second update in place of the delete left a
wall's field on a part of each.

**Cause.** The second change evaluated its filter for each passage, although the document had the first update's mark
([33.6](bug-33-06-partly-updated-document.md)). The remaining passages then agreed, so the mark was removed.

**Fix.** A change gets a 409 if it matches some of the marked passages, and would also change one that it does not match. The update's own
repetition passes, with or without its key. So does an update that reverts it, and any change of the whole document.

Extending the change to the whole document would need no error, but would delete passages that do not match the filter.

**Cost.** Such a change stops at that document until the update is repeated. That includes a filter that selects a part of the document by
another field.

**Test.** `test_change_of_one_part_of_a_partly_updated_document_is_refused` in `tests/api/test_filter_marks.py`.
