# Bug 51.2: a repetition in another serialization undid a delete

**Found by** an independent tester of the promises under faults (a model).

**How it showed.** A request was repeated with its `Idempotency-Key` and the same JSON values, and a document that had been deleted in between
was back. It took blank lines in `/v1/documents`, other escapes in such a request of over 8 MiB, or other spacing in an invalid line of `/v1/bulk`.

**Cause.** The change ID and the records of a document request held line numbers, and its groups ended by raw bytes. The ID of a bulk request
covered the raw text of an invalid line.

**Fix.** Lines are counted without the blank ones, and groups end by the size of their canonical JSON. An invalid bulk line is hashed in that
form too. No release has computed any of these IDs, and those that releases did compute are unchanged.

**Cost.** Each line of a document request is parsed once more.

**Tests.** `test_blank_lines_between_documents_are_no_content`, `test_escapes_do_not_decide_the_groups_of_documents` and
`test_serialization_of_an_invalid_bulk_line_is_no_content` in `tests/api/test_request_content.py`.
