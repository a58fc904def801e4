# Bug 54.5: possible duplicates exceeded a gateway's memory budget

**Found by** a developer (a model), after an independent tester of the fixes for converted files (a model) had measured the cost of 48.1.

**How it showed.** 48 concurrent requests of about 1 MB, each with 100,000 possible duplicates, grew a gateway by 1,334 MiB. The route's budget is 512 MiB.

**Cause.** The estimate of a request's memory counted its bytes and lines, but not the record that the gateway keeps for each possible duplicate.

**Fix.** In a body with possible duplicates, each JSON string counts 512 bytes. The same requests grow the gateway by 277 MiB.

**Cost.** Fewer such requests run at once. 24 concurrent loads of 1,200 tiny files, seven directories deep, were still acknowledged in full.
The gateway's peak was 983 MiB instead of 1,168 MiB, including the waiting bodies (one run each).

Even before the fix, one load was not refused: 20,000 files seven directories deep had a peak of 563 MiB, and 5,000 files 20 deep had 511 MiB.

**Test.** `test_possible_duplicates_stay_within_the_memory_budget` in `tests/api/test_expensive_requests.py`, which failed before.
