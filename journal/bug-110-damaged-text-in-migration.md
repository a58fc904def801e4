# Bug 110: a damaged text revived a deleted passage, or blocked a migration for good

## Found by

An independent tester (a model).

## How it showed

A passage's copy reached its new shard while another node was down, so the source logged no progress. Its text was then damaged, and the operator deleted it as the log advised.
If no other passage left that shard, the migration ended with the deleted passage in it. Otherwise the censuses differed for good, and no write was accepted again.
A text that was damaged during a repeated copy could not be deleted.

## Cause

The delete assumed that an unreadable passage has no copy. The coordinator took a source without outgoing passages for one that had lost its data, and a repeated copy removed nothing.

## Fix

A migrating cluster has cluster version 1, so the fix uses only entries and messages that 0.3.0 applies in the same way.

- The coordinator accepts copies without originals only from a source that was empty at its freeze.
- Before a repeated copy, each shard asks the sources about its copies, and deletes those whose ID is gone. It does so only if the source has not begun its sweep by the end of that read.
- A shard closes before its census, by two `CopyProgress` steps beyond its frozen version. Its primary refuses batches once it has applied the first, so all precede the second.
  A flag in memory would not survive a change of the primary, and a sealed shard cannot simply refuse copies, because it may have lost them.
- In a repeated copy, a batch deletes a damaged passage. Widening `DeleteDamaged` instead would make replicas of 0.3.0 diverge.
- The limit of three repeats counts only equal mismatches, so a series of deletes cannot exhaust it.

## Cost

Two more entries for each shard and attempt, and a fence for each batch of copies. An orphaned copy costs a repeat of the whole copy. None of these was timed.
After a delete in a repeated copy, `status` counts that passage until the switch.
If a source continues from an old disk during the migration, the copies of the passages that it lacks are removed too, and the log names each. That used to block the migration, unless no passage was left to move.

## Tests

`MigrationSimulation.finishes_without_the_damaged_passages_that_were_deleted` damages texts in any attempt, and sends their copies again after the seal. The next test shows that it fails if closed shards accept them.
`coordinator_test.cpp` has the two new rules of the coordinator.
