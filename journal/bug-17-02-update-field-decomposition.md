# Bug 17.2: a field name in an update's `remove` exceeds the route's memory charge (open)

**Found by** an independent tester of the fix of bug 4.7 (a model).

**How it shows.** Four updates of 2 MiB that remove a field named 690,000 times U+FDFA took 4 to 6 s, and the gateway peaked at 392 MiB.

**Cause.** `check_decomposed_length` covers only `filter`, and the route charges by bytes.

**Test.** `test_removed_field_name_takes_bounded_gateway_memory` in `test_outage_fix_gaps.py` is an expected failure.
