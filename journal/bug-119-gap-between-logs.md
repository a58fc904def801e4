# Bug 119: an old copy of a database opened with a gap

This file is about the database. [The amendments](bug-119-mixed-amendment.md) are the other half of the bug.

## Found by

An independent tester (a model), as the remainder of [bug 49.4](bug-49-04-overlapping-logs.md).

## How it showed

An older copy was restored into a directory that had a later write-ahead log of 0.2.0, or one without its marker. The database opened without the rows between the two logs.

## Cause

Bulk mode leaves gaps in the sequence numbers too, and only the markers of 0.3.0 told the two cases apart.

## Fix

In bulk mode only the rows of the replicated logs and of the node go through the write-ahead log, and its end makes all earlier logs obsolete. Every release with that mode has had this rule.
So a gap that is followed by a write of the table `state` is not of bulk mode, and now counts as damage. Every applied entry writes that table.

If the later log has no such write, its process has applied nothing since it began. The database then opens in the old copy's applied state, which the node treats like any outdated disk. A shard
whose log lacks an entry counts as damaged, as before.

Counting every gap without markers as damage was rejected: a node of 0.2.0 that had crashed during a load could not be upgraded.

## Cost

None for a database whose logs have markers.

## Tests

`LogOverlapTest.logs_with_a_gap_are_corruption`, which was expected to fail, and `MarkedLogTest.gap_from_an_unlogged_write_is_recovered_without_markers`.
