# Bug 17.2: a field name in an update's `remove` exceeds the route's memory charge

**Found by** an independent tester of the fix of bug 4.7 (a model).

**How it shows.** Four updates of 2 MiB that remove a field named 690,000 times U+FDFA took 4 to 6 s, and the gateway peaked at 392 MiB.

**Cause.** `check_decomposed_length` covered only `filter`, and the route charges by bytes.

**Fix.** It covers `remove` too. A write with a `Date-Order` for one field had the same mistake: it folded each field name before it checked the
metadata's size. The name's size is checked first.

**Cost.** `remove` may have 2,097,152 decomposed characters.

**Tests.** `test_removed_field_name_takes_bounded_gateway_memory` and `test_oversized_metadata_is_refused_before_it_is_decomposed` in
`test_metadata_memory.py`.
