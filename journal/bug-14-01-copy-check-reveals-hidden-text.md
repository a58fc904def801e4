# Bug 14.1: a load confirmed a guess of a hidden text

**Found by** an independent tester of access control (a model), in the fix of bug 3.15.

**How it showed.** A write key with a wall stored 8 copies of a guessed clause, one with an extra field, and loaded a ninth. The load succeeded only
if a hidden document had that text.

**Cause.** The gateway skipped hidden documents only after it had cut the candidates to 8, so a hidden one displaced a visible one. Hidden documents
also counted toward the 16 that make a text a standard clause.

**Fix.** The search for copies carries the key's filter, and each shard applies it to every passage before any limit, in the index and in the stored
records alike.

**Cost.** One or two evaluations of the filter for each shard and group of files. It was not measured.

**Test.** `test_hidden_documents_do_not_displace_visible_copies` in `tests/cli/test_file_identity.py`.
