# Bug 205: puts into a large document congested their shard beside changes by filter

## Found by

An independent tester (a model).

## How it showed

With 128 clients that put into a document of 30,000 passages and one that repeated an update, replicas were evicted in turn, and unrelated puts timed out.

## Cause

Each attempt of a blocked put was a log entry, for which every replica read the whole document. Gateways repeated it within 100 ms, and the step that would have unblocked it
waited behind those entries. Each of the pending steps also took the same blocked document again.

## Fix

A replica remembers the documents that it has rejected. The primary refuses their writes without logging them until the step with that document has ended, and plans it only once.
For the writes that were already in the log, a replica repeats its rejection without reading the document. That is exact, because only an entry of a change by filter or of the schema
can unblock a document, and each of those clears the memory.

Evaluating each write on the primary before logging it was rejected. It moves the reads to the primary's check threads, which unrelated writes share, and doubles them for a write that is not blocked.

## Cost

No format changes. A blocked write still takes one log entry for each change that it meets.

## Tests

`blocked_document_is_read_once_and_its_writes_are_not_logged_again`.
