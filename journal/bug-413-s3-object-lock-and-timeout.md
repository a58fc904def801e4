# Bug 413: Object Lock and one `RequestTimeout` failed a backup

**Found by** an independent tester (a model).

**How it showed.** A bucket with a default retention refused every upload, and one `400 RequestTimeout` failed a backup after all shards were uploaded.

**Cause.** An upload had no `Content-MD5`, and only the status decided about a retry.

**Fix.** Each upload has that header. The store also retries a 408, and a 400 whose code reports a stalled or damaged transfer.

**Cost.** An MD5 of each uploaded object. This was tested against MinIO and a mock, and not against AWS.

**Tests.** `test_backup_sends_checksums_and_retries_a_request_timeout` in `tests/backup/test_damaged_storage.py`.
