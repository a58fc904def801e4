# Bug 1061: the sync after a killed move undid a redaction of the new ID

## Found by

An independent tester (a model).

## How it showed

A killed move left both IDs. An update reached both, and a redaction only the new one. The next sync copied the old document over the new one.

## Cause

The planner knew whether the origin had changed since the copy, but not whether the copy had. A changed origin always won.

## Fix

A moved document records hashes of the text and of the fields with which the move wrote it. If both documents have changed, the one that has all changes of the other wins.
If neither has, the file is refused until they are equal or one is deleted.

Refusing whenever the two differ failed the ordinary case of an update of the old ID during a move. A hash of only the undeclared fields failed it too, when a later wall was replaced by another.
A hash for each field would settle more cases, but would take a large part of the metadata's limit.

## Cost

33 more bytes of metadata in a moved document. The tester's own case, in which the two IDs differ in one field, now needs an operator.

## Tests

`test_next_sync_keeps_a_redaction_of_the_new_id` and `test_next_sync_refuses_ids_with_different_updates`.
