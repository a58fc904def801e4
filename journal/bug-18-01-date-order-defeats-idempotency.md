# Bug 18.1: a `Date-Order` header defeats the idempotency key

**Found by** an independent tester of recorded histories (a model).

**How it shows.** A write is repeated with its `Idempotency-Key`, and only one attempt has a `Date-Order` header. It is applied again, and can
undo a later write.

**Cause**, as read in the code. `RequestIdentity::create` and `compute_change_id` hash the header's lines, even if they change no value. For puts
and deletes, `183e2a3` did not have this bug.

**Open.** No fix has been attempted.

**Test.** `test_repetition_without_the_date_order_header_keeps_a_later_put` in `tests/api/test_open_document_bugs.py`, an expected failure.
