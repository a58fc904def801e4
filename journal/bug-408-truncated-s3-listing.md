# Bug 408: a truncated S3 listing counted as complete

**Found by** an independent tester (a model).

**How it showed.** With a server that lacks ListObjectsV2, `restore` took an old backup as the latest.

**Cause.** The store ended a listing when `NextContinuationToken` was absent, and never read `IsTruncated`.

**Fix.** A truncated page without a token is an error that names ListObjectsV2.

**Cost.** Such a server fails once a listing exceeds one page.

**Tests.** `test_truncated_listing_is_an_error` in `tests/backup/test_damaged_storage.py`.
