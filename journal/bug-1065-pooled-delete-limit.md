# Bug 1065: a sync of two directories emptied the smaller one

## Found by

An independent tester (a model).

## How it showed

`load --documents large small --sync` deleted 199 of the 200 documents of `small` without `--confirm`.

## Cause

The limit of a tenth applied to the sum of all sources.

## Fix

It applies to each source, and withholds only that source's deletes.

## Cost

None.

## Tests

`test_limit_on_deletes_holds_for_each_source`.
