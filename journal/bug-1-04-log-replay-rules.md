# Bug 1.4: a lagging replica replayed its log under other rules

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** On `5c69bda`, a key with `deny client=O'Brien` deleted a passage of `O’Brien` while one node was down. After the upgrade
that node skipped the delete, and the passage was in 204 of 4,071 gets.

**Cause.** A log entry holds its filters as text, and each replica evaluates them when it applies the entry. All three releases compare
values differently, and an entry did not say which of them had logged it.

## Options

| Option | Result |
|---|---|
| Give a lagging replica a snapshot instead of the log | Not enough. After a crash, an acknowledged entry can be unapplied on every replica. |
| Store the earlier release in the lagging node's database | Rejected. A node with an empty disk can replay old entries from a peer. |
| Copy the filter code of each release | Rejected. It would repeat most of the date parser twice. |
| Put a version in the entry, and evaluate old versions value by value | Chosen. |

## Fix

`WriteBatch.value_rules` states the version. The three releases wrote the database formats 1, 2 and 3, so the migration to format 4 knows
the release, and appends its version to each log entry that has a filter. The version then travels with the entry.

`released_filter.cpp` evaluates versions 1 to 3 without the index's attributes. It shares the parsers, which take the version. The dates of
version 2 are a subset of those of version 3, so a regular expression selects them.

That alone leaves a gap. A log can hold applied entries of a still earlier release, for a replica that has been down through two upgrades, and
no stored byte tells them apart. The migration therefore trims the applied entries with a filter, except from format 1, which has no
predecessor.

**Cost.** The first start reads each log up to twice more. A replica that missed a walled write before the upgrade copies a snapshot.

## Test

`tests/compatibility/test_released_walls.py` opens a cluster that each released binary wrote. With one node down, every key had tried to
delete its own copy of about 90 values, under about 100 walls. The lagging replica must end with the same passages and versions. The test
found one error in my first evaluator: under version 3, the number 7 does not name the document `"7.0"`.

`ReleasedFilterTest` compares the evaluator with each of those recorded outcomes, and `LogMigrationTest` covers unapplied and trimmed entries.
The simulator has no filters and no releases, so it has no fault for this.
