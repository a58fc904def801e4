# Bug 6.3: CI left out kinds of drift, and skipped fault tests

**Found by** a review of the tests' history (a model).

**How it showed.** CI ran 3 of the 13 kinds of drift, because the others were marked `long`. The fault tests skipped themselves on a machine
without network isolation, so CI could pass without them.

**Fix.** `tests/drift/test_drift_matrix.py` runs every kind. `test_fault_run.py`, `test_deposed_replica.py` and `test_damaged_memory.py` fail
where they cannot inject their faults.

**Not changed.** ThreadSanitizer is the stage `thread` of `scripts/test.sh`, which CI does not run. The other `long` tests are larger runs of
tests that CI has, apart from `test_many_shards.py` and `test_load_retry.py`.
