# Bug 19.2: the pages of a document read mix two versions

**Found by** an independent tester of the clients (a model).

**How it showed.** A document of over 1,000 passages is amended while `driftless document` or `get_document` reads it. The result mixes both
versions.

**Cause.** The fix of bug 13.6 covers one page. `next_start` names no version, and no client compares its pages.

**Fix.** Each page has a `digest` of the IDs, texts and metadata of all visible passages. The Python client starts again if two differ, and
the command fails before it prints the second version. A digest of the versions would have been cheaper, but a key with a wall could find them
by trial, and they count the writes of hidden passages. A program that reads the pages itself must compare the digests: `next_start` is an
integer, and cannot carry one.

**Cost.** 18 more bytes for each passage that a node lists of a document, and two SHA-256 computations for each in a read. Not timed.

**Test.** `tests/client/test_document_pages.py`. All four tests failed before the fix.
