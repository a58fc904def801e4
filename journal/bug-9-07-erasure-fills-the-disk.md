# The periodic erasure filled the disk

**Found by** an independent tester of the core (a model).

**How it showed.** A node had 260 MiB free, less than its table of IDs, and one passage was deleted. Each erasure filled the disk and took
the node out of service, and each reopening started the erasure again.

**Cause.** An erasure compacts whole column families, whose old files stay until the new ones are complete.

**Fix.** The compaction is cancelled when the free space falls to 128 MiB, or to half of what it was if that is less. The erasure then
reports what it waits for, and is retried like any blocked one. A check of the input's size beforehand was rejected: after a large delete
the output is much smaller, and that compaction is how the operator gets space back.

**Cost.** The erasure does not finish until there is space for the largest column family.

**Test.** `test_erasure_waits_for_disk_space` in `tests/storage/test_erasure.py`.
