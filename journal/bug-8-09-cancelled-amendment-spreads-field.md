# Bug 8.9: the field of a cancelled amendment spread to the whole contract

**Found by** an independent tester of the clients (a model).

**How it showed.** An amendment with `office=paris` was cancelled, and the original was written again. A key with `allow office=paris` saw all of it.

**Cause, fix and cost.** Those of [bug 3.1](bug-3-01-amendment-spreads-field.md). The second write gets a 409 until it gives `office` a value or
null. Dropping the failed write's fields silently was rejected, because one of them may be a new wall.

**Test.** `test_field_of_a_failed_amendment_does_not_spread` in `tests/api/test_repeated_changes.py`.
