# Bug 995: a renumbered contract lost its redaction and its updates

## Found by

An independent tester (a model).

## How it showed

A manifest had a column that follows the row. A contract got another number, and a new one from the same template took its former one. The sync stored the redacted name again, and
gave the updates to the new contract, with exit code 0.

## Cause

The fix of [bug 931](bug-931-edit-beside-copy.md) concluded an edit if the text and the declarations agreed. With such a column, a renumbering looks the same.

## Fix

If the document has an update or an amendment, the sync stops before any change. One sync without the file that is not that contract settles it. Without either, both histories give the
same documents, so the sync continues.

## Cost

A real edit beside a copy with other declarations now stops the source too, if its document has an update or an amendment, or is from 0.3.0, which recorded no text hash.

## Tests

`tests/unit/cli/ambiguous_edit_test.cpp`. `test_edit_beside_copy.py` runs the remedy for both histories.
