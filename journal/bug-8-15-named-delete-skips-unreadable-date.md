# Bug 8.15: a delete with `document=ID` and a range skipped an unreadable date

**Found by** an independent tester of the clients (a model).

**How it showed.** A put had replaced a passage without the field `document`, and with `signed="Q1 2024"`. The delete left it and answered 200 instead
of 400.

**Cause.** Only the index checks ranges for unreadable dates, and it did not count that passage as part of the document.

**Fix and cost.** Those of [bug 2.5](bug-2-05-document-filter.md).

**Test.** `test_delete_of_a_named_document_skips_no_unreadable_date` in `tests/api/test_document_field.py`.
