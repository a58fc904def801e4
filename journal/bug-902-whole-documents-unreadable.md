# Bug 902: the migration made whole documents unreadable

## Found by

An independent tester (a model).

## How it showed

Under 0.2.0, an update by filter was interrupted, and repeated until it succeeded. After the upgrade, 79 of 400 whole documents got a 503.

## Cause

0.2.0 listed a group of documents before it changed them, kept the rows of those that the repetition no longer matched, and decided at each read. The migration marked every listed document as incomplete.

## Fix

The primary that plans a sweep decides. A document that only changes by filter have listed is whole if a delete has left all or none of its targets, and the targets of an update agree in its fields.
Shard 0 adds the bounds of the targets and the names of the fields to its report, as hashes. No log entry changes its effect, and 0.3.0 ignores the hashes.

The first fix reported one hash, and required equal metadata in all passages. That refused every listed document whose passages differ in another field.

Two cases have no fix, because their evidence is gone. Release 0.2.0 also compared the versions on the old shards, and so accepted a document whose passages later puts have given different values of an updated field.
The copies have new versions. And a mark that 0.3.0 has set stays: that migration has deleted the rows, and the mark is the same as that of a failed amendment, which leaves equal metadata too.

## Cost

If any document is listed, each shard reads its records once more before its sweep. That was not timed.

## Tests

`EntriesTest.document_that_a_change_by_filter_has_listed_is_incomplete_only_if_it_is_mixed`.
`tests/compatibility/test_repeated_update.py` upgrades such a cluster of 0.2.0, of whose 400 documents 131 were unreadable without the fix.

`test_documents_are_readable_after_a_migration_by_the_previous_release` has the binary of 0.3.0 migrate that cluster first. It is expected to fail, with the same number of unreadable documents.
