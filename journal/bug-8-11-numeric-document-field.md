# Bug 8.11: `delete document=12E3` deleted the document `12000`

**Found by** an independent tester of the clients (a model).

**How it showed.** A line gave `"document": 12000` as a number. The delete of another document, whose ID spells the same number, removed it too.

**Cause.** The filter compared the stored field, and so compared numbers.

**Fix and cost.** Those of [bug 2.5](bug-2-05-document-filter.md): the filter compares the ID, which is a string.

**Test.** `test_numeric_field_does_not_match_the_id_of_another_document` in `tests/api/test_document_field.py`.
