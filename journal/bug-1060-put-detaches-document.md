# Bug 1060: after a put, a sync deleted the document or undid its updates

## Found by

An independent tester (a model).

## How it showed

A put corrected one passage of a loaded document, without the `document_*` fields. The next sync deleted the document although its file existed, or stored it anew without its updates and its wall. Release 0.3.0 did neither.

## Cause

The listing returned the metadata that sorts first, which could be the put's. The planner then found no source, and took the file for gone.

## Fix

The listing returns the metadata of a passage that has the source.

## Cost

None.

## Tests

`test_put_without_the_load_fields_leaves_the_document_with_its_file`.
