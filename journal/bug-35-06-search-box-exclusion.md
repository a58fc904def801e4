# Bug 35.6: the search box dropped an exclusion after a comma

**Found by** an independent tester of the upgrade and the latest fixes (a model). No release had the bug.

**How it showed.** In `“as is”,-“where is”`, the excluded phrase became words of the query. So it did in `rent,-"where is"`.

**Cause.** The pattern for a word consumed `is”,-`, including the dash of the next condition.

**Fix.** A word ends before a separator that a dash and an opening quotation mark follow.

**Cost.** None.

**Test.** `test_reads_typographic_dashes_and_quotation_marks` in `tests/dashboard/test_dashboard_consistency.py`.
