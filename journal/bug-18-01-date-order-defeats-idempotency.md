# Bug 18.1: a `Date-Order` header defeats the idempotency key

**Found by** an independent tester of recorded histories (a model).

**How it shows.** A write is repeated with its `Idempotency-Key`, and only one attempt has a `Date-Order` header. It is applied again, and can
undo a later write.

**Cause.** `RequestIdentity::create` and `compute_change_id` hashed the header's lines, even if they changed no value. For puts and deletes,
`183e2a3` did not have this bug.

**Fix.** The identity includes the header only by its effect: the values of a line, of an update or of a filter, if they differ from those
without the header (`describe_date_order_effect`). Leaving the header out altogether was rejected. A put that was refused for an ambiguous
date could then not be sent again with an order and the same key, and the same text under another order would be acknowledged without being
stored. `183e2a3` applied both. The header also rewrites an unambiguous date such as `13/03/2024`, so the two attempts then store different
values, and remain two requests.

**Cost.** With the header and a key, each line's metadata is parsed twice more. This was not timed.

**Test.** `test_repetition_without_the_date_order_header_keeps_a_later_put`, now for all five routes, and
`test_date_order_is_content_by_the_values_that_it_changes` in `tests/api/test_repeated_changes.py`.
