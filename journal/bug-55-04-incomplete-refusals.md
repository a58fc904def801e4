# Bug 55.4: a dry run lacked its refusal

**Found by** an independent tester of the fixes for repeated requests (a model).

**How it showed.** A dry run with an unknown field got a 400 about an unreadable date outside its matches, and did not name the field. Another
reported no refusal for a delete that got the 409 of a partly updated document.

**Cause.** Since [52.1](bug-52-01-one-mistake-hides-another.md), all checks of a filter run, and an error of one discarded the results of the others.

**Fix.** If there are mistakes, the refusal names them and that error. It has no cost.

**Still open.** A dry run only counts the matches, while the 409 arises under each document's lock. No fix was tried.

**Tests.** `test_a_failed_check_does_not_discard_the_other_mistakes` in `tests/api/test_dates.py` and, expected to fail,
`test_dry_run_reports_a_partly_updated_document` in `tests/api/test_filter_marks.py`.
