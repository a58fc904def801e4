# Bug 902: the migration made whole documents unreadable

## Found by

An independent tester (a model).

## How it showed

Under 0.2.0, an update by filter was interrupted, and repeated until it succeeded. After the upgrade, 79 of 400 whole documents got a 503.

## Cause

0.2.0 listed a group of documents before it changed them, kept the rows of those that the repetition no longer matched, and decided at each read. The migration marked every listed document as incomplete.

## Fix

The primary that plans a sweep decides. A document that only changes by filter have listed is whole if its passages have equal metadata and, after a delete, are exactly those that the delete selected.
Shard 0 adds a hash of that state to its report. No log entry changes its effect, and 0.3.0 ignores the hashes.

The rule is stricter than that of 0.2.0, which compared only the updated fields and the versions on the old shards. So a listed document whose passages differ in their metadata still gets a 503,
as does one that an interrupted write has listed. The marks that 0.3.0 has set already stay, because the rows are gone.

## Cost

If any document is listed, each shard reads its records once more before its sweep. That was not timed.

## Tests

`EntriesTest.document_that_a_change_by_filter_has_listed_is_incomplete_only_if_it_is_mixed`.
`tests/compatibility/test_repeated_update.py` upgrades such a cluster of 0.2.0, of whose 400 documents 131 were unreadable without the fix.
