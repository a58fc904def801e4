# Bug 706: the pages showed another shard, or an incomplete list as complete

## Found by

An independent tester (a model).

## How it showed

After a split, a cell showed another shard's replicas. Terms after "More like this" omitted a contract. A loading page, a failed count, five of 18 passages and a list that an
amendment had shortened all looked complete. Replicas stayed verified without a gateway, a waiting split was not shown, and polling failed the searches of a rate-limited key.

Smaller faults: an invalid range removed the panel with its own box, any other change discarded a typed range, outage messages named shards, and a button was cut off at 390 px.
The dashboard refused a search with only terms, listed internal digests, and said "0 damaged vectors" for a running repair.

## Cause

The grid used a shard's ID as an index, the form kept `like`, and the other states had no display.

## Fix

The grid selects by ID, and shows unknown replicas while it has no state. New terms end "More like this". Each incomplete state has a message. A request that the user has
started is repeated after a 429, and polling pauses meanwhile. If a hit of a search over whole contracts has none of the terms, one further search for
the page finds a passage that has them.

Each new search takes the ranges that the panel shows, and a failed one keeps them. An incident's count shows once its repair has reported it.
That an incident stays open after a restart of its node did not repeat: the controller closed it 7.5 s after the replica was verified.

## Cost

A search that gets only 429s shows its error 7 s later.

## Tests

`tests/dashboard/test_changes_under_pages.py` and `test_page_controls.py`.
