# Bug 116: an unfit document line was acknowledged

## Found by

An independent tester (a model).

## How it showed

Of two lines of one document in one request, the first had a value that the schema refuses, and the second corrected it. Both were acknowledged, and the first
line's other fields were stored. Alone, that line gets a 400.

## Cause

The gateway combines a document's lines into one mutation, and the shard checks only the resulting metadata.

## Fix

If a round has two lines of one document, the gateway reads the current schema. It combines no line with one whose result does not fit, or with any if the read
fails. The shard then sees that metadata, and remains the only one to refuse it.

Sending the intermediate metadata to the shard was rejected: it needs a new format, and kept fields make it grow with the line count times the stored metadata.

## Cost

One read of shard 0 for a request that repeats a document. While that shard is down, such a request waits 0.5 s, and then takes a round for each line of the document.

## Tests

`tests/api/test_keyed_outcomes.py`: `test_later_line_does_not_hide_an_unfit_document_line`.
