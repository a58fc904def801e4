# Bug 209: the deletes of many large documents shared one log entry

## Found by

An independent tester (a model).

## How it showed

One request that deleted 64 documents of 20,000 passages stalled their shard for 10 s, and a node grew by 1.4 GB.

## Cause

A batch counted each removal as 16 passages, and an amendment only by its new passages.

## Fix

A batch counts four deleted passages as one put, in an amendment too. The same request now delays a put by at most 0.7 s, and a node grows by 126 MiB, as with one request for each document.

The other half of this bug is open: the update of one huge document can time out and then apply.

## Cost

Deleting documents of over 64 passages takes more log entries.

## Tests

`BulkPlanTest.documents_that_lose_many_passages_share_no_batch`.
