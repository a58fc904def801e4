# A damaged slot kept a vector from being erased

**Found by** an independent tester of the core (a model).

**How it showed.** One bit flipped in a passage's slot. After its delete and `erase --wait`, the vector file still held its vector.

**Cause.** The purge clears the bytes that the slot names. Only a node's start cleared data without a slot.

**Fix.** Each erasure clears such data too. Checking the slot at the purge would miss a vector that a repair had already replaced.

**Cost.** An erasure reads 12 bytes for each version, and the edges of each gap. The time was not measured on a full shard.

**Test.** `tests/storage/test_vector_erasure.py`.
