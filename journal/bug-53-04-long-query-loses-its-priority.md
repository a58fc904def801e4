# Bug 53.4: a long non-ASCII query loses its priority

**Found by** an independent tester of the fixes for the controller (a model).

**How it showed.** Beside 16 connections with long filters, a Korean query of 3,200 characters without a filter had a median latency of 79 to
122 ms. Before the second fix of bug 4.8, it had 9 to 11 ms.

**Cause.** That fix weighted commas and non-ASCII characters by their work in a filter, but the gateway applied the weights to the whole body.

**Fix.** `estimate_search_bytes` counts the query by its decomposed length, as before, and weights only the other fields.

**Cost.** A search's body of 1 to 32 KiB is parsed two more times.

**Test.** `test_long_non_ascii_query_keeps_its_priority` in `tests/api/test_expensive_requests.py`.
