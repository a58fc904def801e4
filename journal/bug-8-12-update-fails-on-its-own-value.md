# Bug 8.12: an update failed on the value that it had written

**Found by** an independent tester of the clients (a model).

**How it showed.** An update with the filter `review<=2024-12-31` set `review="Q1 2026"`. It got a 503 after 4,096 of 10,000 passages, and each
repetition got a 400.

**Cause.** Each page of the listing checked the range for unreadable dates again, also in the passages that were already updated.

**Fix.** The count before the first change makes that check, and the listings skip unreadable values.

**Cost.** An unreadable date that another client writes during the change is skipped, as if it had been written afterwards. If such an update is
interrupted, only a repetition with its idempotency key, or with `skip_unreadable`, completes it.

**Test.** `test_update_may_set_the_field_of_its_range_to_an_unreadable_date` in `tests/api/test_update.py`.
