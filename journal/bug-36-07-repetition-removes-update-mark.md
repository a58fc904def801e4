# Bug 36.7: a repeated write made a partly updated document readable

**Found by** the developer of the fix of [36.1](bug-36-01-unwritten-line-is-acknowledged.md) (a model) in the code, and reproduced on a cluster.

**How it showed.** A request wrote a whole document and was interrupted in the next. An update of the first document was interrupted too. After
the write's repetition, a read returned the partly updated document with a 200.

**Cause.** The repetition removed its document's row, which also held the update's mark ([33.6](bug-33-06-partly-updated-document.md)).

**Fix.** If the row of a complete line has marks, the repetition removes only its own change ID from it.

**Cost.** The row stays until the next change of the document.

**Test.** `test_repetition_of_an_applied_line_keeps_the_mark_of_a_later_update` in `tests/api/test_interrupted_groups.py`.
