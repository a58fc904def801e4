# Bug 37.7: a reply of the document export exceeded the client's limit

**Found by** an independent tester of the operator's tools (a model), as a lead, and reproduced on real processes by its fixer (a model).

**How it showed.** A document with 280 MB of quotation marks was updated before every reply. `backup` failed with "the body is larger than the
limit of 1073741824 bytes".

**Cause.** The limit of 512 MiB applied to the lines, but the reply holds them as a JSON string, which escapes them again.

**Fix.** The gateway counts those escapes.

**Cost.** A document that needs several replies of 512 MiB still ends only once it is not rewritten between them, and its escapes now count
toward that size.

**Test.** `test_size_limit_of_a_reply_counts_its_json_escapes` in `tests/backup/test_large_documents.py`, which failed before the fix.
