# Bug 209: large deletes and updates of documents made huge log entries

## Found by

An independent tester (a model).

## How it showed

One request that deleted 64 documents of 20,000 passages stalled their shard for 10 s, and a node grew by 1.4 GB. An update of one document that puts had grown to 126 MB got a 503, and then applied.

## Cause

A batch counted each removal as 16 passages, and an amendment only by its new passages.

An update changes a document in one entry, which holds all its texts. With three nodes on one core, that entry caused two failovers, a put beside it got a 503, and a node peaked at 1.3 GB. The entry was the
start of the change, so the gateway's retry logged it a second time.

## Fix

A batch counts four deleted passages as one put, in an amendment too. The same request now delays a put by at most 0.7 s, and a node grows by 126 MiB, as with one request for each document.

The survey refuses an update that would write over 32 MiB of one document's texts again, which is twice the limit of a document write. A document of over 2 MiB is no longer part of the start, and the gateway
waits for a step for the whole 10 s. The update above gets a 400 after 1.5 s.

A document within the limits can still take over 10 s on a starved node: see [largest-requests.md](largest-requests.md). Two rules keep that within its shard:

- A replica counts as making progress for each 100 ms of processor time that its task, or a task before it in the queue, has used. A thread on a hung disk uses none, so it is still evicted after 5 s.
- While all apply threads have been in their tasks for 250 ms, one spare thread takes the next ones.

The later writes of the same shard still wait for the document, because a log is applied in order.

| Option for such a document, not built | Why not |
|---|---|
| A timeout that grows with the document | The profile had no dominant function, and the shard would still lose its primary and its other writes. |
| Steps without texts, or with a part of the document | A replica's own text may be damaged, and a document has to change at one instant. |

## Cost

Deleting documents of over 64 passages takes more log entries. An update of 32 to 128 MiB of one document, which an idle node could do, now needs a narrower filter. The survey reads the texts of a document with over 512 matches.

A node can apply one more large entry at a time, with its memory. An apply that loops forever is evicted only by the [rule for slow nodes](bug-213-slow-replica.md).

## Tests

`BulkPlanTest.documents_that_lose_many_passages_share_no_batch`, `tests/api/test_large_updates.py`, `tests/cluster/test_long_apply.py` and `tests/unit/replica/apply_queue_test.cpp`.

`test_update_of_a_slow_document_succeeds_if_it_applies` shows what remains, and is expected to fail. A spinning write holds the entry for 15 s, in place of a large document on a starved node. With 2 s it passes.
