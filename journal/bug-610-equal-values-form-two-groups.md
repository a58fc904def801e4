# Bug 610: equal values formed two groups, counted twice or sorted apart

## Found by

An independent tester (a model).

## How it showed

A Unix time and the ISO date of that instant formed two groups, as did `12.345` and `"12.345"`. `distinct: document` counted a document twice if its ID was in
NFD and a plain passage named it. Keywords that differ only in case sorted by spelling instead of by ID.

## Cause

The key of a Unix time was its number, and that of `"12.345"` its text, because its point may separate thousands. The count normalized an ID on only one side of
a comparison. The sort key ended with the spelling.

## Fix

Groups, `distinct`, collapse and sorting all take their keys from `Grouping`, which now follows the filters in these cases. The count compares the bytes of IDs.

Nodes must agree on the keys within one request, so the gateway selects the rules by bits of the encoded grouping. 0.3.0 ignores unknown bits, so they are set
only from cluster version 2 on. The index is unchanged.

In an undeclared field, the number 1.1 equals both "1.1" and "1.10", which differ from each other. No grouping can follow that, so the number is with its
shortest spelling.

## Cost

A cursor includes the grouping. One of a sorted list, a grouped count or a collapsed search from before the finalization can therefore get a 400 after it.

## Tests

`tests/api/test_equal_values.py`.
