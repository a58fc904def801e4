# Bug 911: a delete removed a passage whose value it could not compare

## Found by

An independent tester (a model).

## How it showed

A put landed between a delete's survey and its start. The filter had a negated condition that could not decide the new value, and the passage was deleted.
During a failover that hit 5 to 11 of 12 passages.

## Cause

Only the survey refused undecided values. A step let a negated condition accept them.

## Fix

A step skips a document whose match rests on an undecided value, and the change reports skipped matches.

## Cost

It needs cluster version 2. A step parses the metadata of each match once more if the filter can accept an undecided value.

## Tests

`delete_skips_a_value_that_its_filter_cannot_decide`.
