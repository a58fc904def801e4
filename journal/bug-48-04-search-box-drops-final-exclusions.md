# Bug 48.4: the search box ignored some final exclusions

**Found by** an independent tester of the clients (a model).

**How it showed.** `termination –“for cause” –lease` excluded only "lease", and `–O’Brien` and `–AT&T` excluded nothing.

**Cause.** The pattern from the fix of 43.4 accepted a quotation only at the very end, and no punctuation but `-` in a word.

**Fix.** Excluded words may follow a quotation, and may have an apostrophe, `&`, `.` or `/` before a letter or digit.

**Cost.** None. `pay —including tax.` still excludes nothing.

**Test.** Two cases of `test_reads_typographic_dashes_and_quotation_marks` in `tests/dashboard/test_dashboard_consistency.py`, which failed before.
