# Bug 54.3: a copy without form feeds left its wall

**Found by** an independent tester of the fixes for converted files (a model).

**How it showed.** `load` accepted a renamed copy of a walled PDF with columns, converted with `-nopgbrk`. The walled key saw its 19 passages.

**Cause.** The splitter reordered only pages that end with a form feed, so the two files had different passages.

**Fix.** The reordering is removed. [54.2](bug-54-02-tables-are-reordered.md) has the cost.

**Test.** `test_copy_of_columns_without_form_feeds_stays_behind_its_wall` in `tests/cli/test_file_identity.py`, which failed before.
