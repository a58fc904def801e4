# Bug 6.4: three safety mechanisms had no test

**Found by** a review of the tests (a model).

| Mechanism | Test | It fails without |
|---|---|---|
| The sync of a sealed write-ahead log | `DatabaseTest.keeps_a_sealed_write_ahead_log_across_a_power_loss` | the sync in `OnMemTableSealed` |
| An erasure across a power loss | `ErasureTest.survives_a_power_loss_after_each_stage` | the sync before a rewritten pack is published |
| The second listing of a change by filter | `test_request_finds_a_document_that_moves_to_a_listed_shard` | the second listing in `select_targets` |

The first two simulate the power loss by cutting each write-ahead log to its synced size. They do not simulate lost renames or deletions.

In the third, a proxy holds the listing of one shard while another gateway amends the document. With a single listing, the delete reported 0 passages
and left the document, in 4 of 4 runs. An update uses the same traversal.
