# Bug 2.20: the pages after a partial page were marked full

**Found by** an independent tester of the clients (a model).

**How it showed.** The first page lacked a shard. The shard returned, and the next page said `"partial": false`, although the shard's best hits
precede the cursor and so appear on no page.

**Cause.** A cursor held only a position.

**Fix.** A cursor also holds the excluded shards with their reasons. The following pages leave out the same shards and list them, so the pages
together are the exact ranking of the other shards. With `"allow_partial": false`, such a cursor gets a 409. Searching the returned shard and only
marking the page was rejected: the page would not be exact over the shards that it names, and a collapsed search could show a group twice.
Omitting the cursor was rejected, because that means "no more hits".

**Cost.** A client has to start again to see the returned shard. Such pages bypass batching and the aggregators.

**Test.** `tests/search/test_partial_pages.py`.
