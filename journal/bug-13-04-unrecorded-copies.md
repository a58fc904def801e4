# Bug 13.4: three more repetitions succeeded with unchanged matches

**Found by** an independent tester of the fixes of documents and backups (a model).

**How it showed.** A continued amendment, an amendment that inherited the filter's field, or a conditional put ran between two attempts. The
repetition left those passages, with a 200.

**Cause.** None of them counted as a copy of what the change had to replace.

**Fix.** The rule of [13.1](bug-13-01-unchanged-matches.md), which does not ask who wrote the match.

**Test.** `test_repetition_reports_no_success_if_a_later_write_has_copied_what_it_had_to_change` in `tests/api/test_repeated_changes.py`.
