# Bug 51.5: a document that existed throughout was not found

**Found by** an independent tester of the promises under faults (a model).

**How it showed.** A document had only `ID#1`. While a read's link to that shard was delayed, an amendment wrote `ID#0` on another shard and
deleted `ID#1`. The read got a 404.

**Cause.** A read compares two selections of all shards, but returned at once if either found no passage.

**Fix.** An empty selection is compared like any other, and a difference repeats the read under the document's lock. An amendment writes its
passages before it deletes any, so the second selection sees them. A hidden document gives two empty selections, like an absent one.

**Cost.** A read of an absent document asks each shard twice.

**Test.** `test_request_finds_a_document_that_moves_to_a_listed_shard[read]` in `tests/cluster/test_filter_listing.py`.
