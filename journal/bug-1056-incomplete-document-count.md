# Bug 1056: an incomplete document also counted as rejected

## Found by

An independent tester (a model).

## How it showed

One stored file gave "2 documents submitted, 1 acknowledged, 1 rejected".

## Cause

Each unread part was reported like a refused attachment.

## Fix

The load counts unread parts by themselves. It still names each, and exits with 1.

## Cost

None.

## Tests

`test_incomplete_document_is_not_counted_as_rejected`.
