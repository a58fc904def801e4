# Bug 26.1: one put made a backup fail

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A user's own IDs had the form `email#N`, with over 1 GiB in all. One put during a backup made it fail, and the gateway grew to 4.2 GB.

**Cause.** The backup exports a changed document again, and did that in one reply.

**Fix.** The reply leaves out the passages that the backup already has, and lists only their numbers. It ends at 32 MiB, and a further request
continues by version. Treating only passages with the field `document` as a document was rejected: a delete of one would still have had to count.

**Limit.** The numbers of one document still come in one reply, so about 100 million passages under one `ID#` exceed it. Not tried.

**Test.** `tests/backup/test_large_documents.py`. Both tests failed before the fix.
