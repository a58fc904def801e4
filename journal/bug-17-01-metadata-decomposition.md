# Bug 17.1: metadata of U+FDFA takes a node many times its size (open)

**Found by** an independent tester of the fixes of bugs 4.7 and 4.8 (a model).

**How it shows.** 520 bulk lines with 5,000 times U+FDFA in a value, 7.8 MB in all, took 8 s and raised a node's peak memory to 242 MiB.

**Likely cause.** Only filters are limited by their decomposed length. Metadata is limited by bytes, and each replica folds it.

**Test.** `test_metadata_takes_bounded_node_memory` in `test_outage_fix_gaps.py` is an expected failure.
