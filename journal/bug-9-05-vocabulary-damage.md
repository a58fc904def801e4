# Bug 9.5: a damaged vocabulary made phrase counts 0 until an anchor found it

**Found by** an independent tester of the core (a model).

**How it showed.** For 36 s after a flip in a slot of the vocabulary, the node's counts of that word were 0.

**Cause.** The terms that select a phrase's candidates come from one embedder, which no other process confirms. Its witness path compared a checksum
that was stored when the vocabulary was built, and did not read the table.

**Fix.** After computing the terms, the node hashes the vocabulary's lookup table and the model's character table. A mismatch fails the attempt as
unavailable, and reports a drift. The periodic check of [bug 1.19](bug-1-19-scorer-damage.md) covers both tables too.

**Cost.** Hashing up to about 3 MiB for each request with phrases on each node, and for each shard of a count.

**Test.** `tests/unit/embedding/required_terms_test.cpp` flips a bit in the tokenizer's table, and expects no terms but an error.
