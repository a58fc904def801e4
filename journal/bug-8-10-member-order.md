# Bug 8.10: a repeated request was applied again if its members had another order

**Found by** an independent tester of the clients (a model).

**How it showed.** A put was repeated with its idempotency key and an equal dictionary of metadata, whose keys had another order. It undid a delete.

**Cause.** The request ID was a hash of the metadata's text.

**Fix.** The IDs of all writes are derived from JSON with sorted members (`src/gateway/write/content_digest.h`). They use SHA-256, because another
tester had constructed two texts with one XXH3 hash. The IDs that earlier releases stored still depend on the order.

**Cost.** A request with a key is hashed with SHA-256, and its metadata is parsed once more. This was not measured.

**Test.** `test_repetition_may_serialize_its_content_differently` in `tests/api/test_repeated_changes.py`.
