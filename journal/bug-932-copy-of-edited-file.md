# Bug 932: a copy of an edited file missed its later wall

## Found by

An independent tester (a model).

## How it showed

A file with a later wall was edited and then copied. The next sync stored the copy outside the wall.

## Cause

The planner compared new files only with the stored bytes of walled documents.

## Fix

It also compares them with the bytes with which the same load amends such a document.

## Cost

One map entry for each such edit. A copy in another source that is synced before the edit is not recognized.

## Tests

`test_copy_of_the_new_bytes_gets_the_later_wall`, and the step `edit_beside_copy` of the seeded model.
