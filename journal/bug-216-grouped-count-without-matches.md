# Bug 216: a grouped count without matches took time for every value

## Found by

An independent tester (a model).

## How it showed

With 150,000 distinct values, it took 9 ms instead of 0.6.

## Cause

After each grouped count, the node verified the checksums of all attribute tables.

## Fix

It verifies whole tables only in the segments that have a match, and elsewhere the parts that decide the filter. With 800,000 distinct values, the count takes less than twice the time of one without groups.

## Cost

One count of a bitmap for each segment.

## Tests

`FilteredVerificationTest` checks that damage in another field fails a grouped count with matches, and not one without.
