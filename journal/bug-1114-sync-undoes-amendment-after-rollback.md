# Bug 1114: after a rollback, a sync undid an amendment of white space

**Found by** an independent tester (a model).

**How it showed.** This release loaded a file, and 0.3.0 its next version. After the second upgrade, an amendment changed "notable" to "not able", and the next sync silently undid that.

**Cause.** Release 0.3.0 keeps the `document_content` of the earlier bytes. The fix of bug 1047 took that field as a record of the text, and kept the metadata's order. The sync ignores a stale record, and relies on the order.

**Fix.** An amendment keeps the order only if the field has the digest of the stored bytes.

**Cost.** Such a document has the remainder of bug 1047, like any that 0.3.0 has loaded.

**Tests.** `test_sync_keeps_an_amendment_of_white_space_beside_a_stale_record`.
