# Bug 9.4: texts with equal XXH3 hashes were one hit, and had one entity tag

**Found by** an independent tester of the core (a model), who showed that above 240 bytes a collision is computed directly.

**How it showed.** Two texts that differ by a swap of `<` and `>` gave one hit under `"collapse": true`. A walled key's outdated `If-Match`
overwrote an acknowledged edit.

**Cause.** A record's `text_hash` served both as a checksum and as the text's identity. The search by which `load` recognizes a stored file
relied on it too.

**Fix.** Each record also has `text_digest`, 128 bits of SHA-256, which the index, the merge and that search use. A node adds it to the records
of earlier releases when it first opens their shard. An entity tag has the earlier hash and a digest, and is logged in a new field. So the
conditions in old log entries, and the tags that a release has issued, keep their outcome. A secret seed for XXH3 was rejected, because that
function is not designed to resist an attacker, with or without one.

**Cost.** 18 bytes in each record, 8 bytes of memory for each row, and one SHA-256 for each written text on each replica. The first start after
the upgrade reads every text once. The times were not measured.

A text that was unreadable during that first start caused [bug 29.1](bug-29-01-damaged-text-without-digest.md).

**Test.** `tests/search/test_hash_collisions.py`, and `tests/compatibility/test_released_data.py` for old records.
