# Bug 706: the pages showed another shard, or an incomplete list as complete

## Found by

An independent tester (a model).

## How it showed

After a split, a cell showed another shard's replicas. Terms after "More like this" omitted a contract. A loading page, a failed count, five of 18 passages and a list that an
amendment had shortened all looked complete. Replicas stayed verified without a gateway, a waiting split was not shown, and polling failed the searches of a rate-limited key.

## Cause

The grid used a shard's ID as an index, the form kept `like`, and the other states had no display.

## Fix

The grid selects by ID, and shows unknown replicas while it has no state. New terms end "More like this". Each incomplete state has a message. A request that the user has
started is repeated after a 429, and polling pauses meanwhile. If a hit of a search over whole contracts has none of the terms, one further search for
the page finds a passage that has them.

## Cost

A search that gets only 429s shows its error 7 s later.

## Tests

`tests/dashboard/test_changes_under_pages.py`.
