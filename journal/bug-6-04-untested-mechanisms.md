# Bug 6.4: three safety mechanisms had no test

**Found by** a review of the tests (a model).

| Mechanism | Test | It fails without |
|---|---|---|
| The sync of a sealed write-ahead log | `DatabaseTest.keeps_a_sealed_write_ahead_log_across_a_power_loss` | the sync in `OnMemTableSealed` |
| An erasure across a power loss | `ErasureTest.survives_a_power_loss_after_each_stage` | the sync before a rewritten pack is published |

Both simulate the power loss by cutting each write-ahead log to its synced size. They do not simulate lost renames or deletions.

**Still open.** No test fails without the second listing in `gateway/documents/target_traversal.cpp`.
