# Bug 1115: a filtered restore accepted a field that only the target declared

**Found by** an independent tester (a model).

**How it showed.** `restore --filter Client=acme` succeeded with 0 passages if the empty target declared `Client`, and the backup had `client`.

**Cause.** The check looked in the backup only for the fields that neither schema declared.

**Fix.** It looks for each field that the backup does not declare.

**Cost.** One more search of the backup for each such field, which was not timed.

**Tests.** `test_filter_is_checked_with_the_declarations_of_the_target`.
