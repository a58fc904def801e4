# Bug 55.4: a dry run lacked its refusal

**Found by** an independent tester of the fixes for repeated requests (a model).

**How it showed.** A dry run with an unknown field got a 400 about an unreadable date outside its matches, and did not name the field. Another
reported no refusal for a delete that got the 409 of a partly updated document.

**Cause.** Since [52.1](bug-52-01-one-mistake-hides-another.md), all checks of a filter run, and an error of one discarded the results of the others.

**Fix.** If there are mistakes, the refusal names them and that error. It has no cost.

The 409 arises under each document's lock, while a dry run only counted the matches. It now finds the partly updated documents among them, and applies
the same check under their lock, so that an update that is still running causes no refusal. The clients' warning no longer advises a confirmation,
which does not help against a 409.

**Cost.** A dry run reads the marks of shard 0. A mark has only the digest of its document's ID, so while any update has left one, a dry run lists all its
matches. For a million matches on two shards, that took 2.8 to 3.0 s instead of 5 to 14 ms, on three cores. It needs a write only for the lock of a
partly updated document.

**Tests.** `test_a_failed_check_does_not_discard_the_other_mistakes` in `tests/api/test_dates.py`, and `test_dry_run_reports_a_partly_updated_document` and
the two tests after it in `tests/api/test_filter_marks.py`.
