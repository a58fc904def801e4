# Bug 1.16: equal hashes were taken for equal vectors and equal lists

**Found by** an independent tester of the search path (a model).

**How it showed.** Two constructed passages became one vector at the next flush. One lost its best hit and its phrase count, and the shard was
repaired without end. Two lists of tags without a common element collapsed into one hit.

**Cause.** A layout merged rows whose coordinates and 48 bits of XXH3 were equal. The key of a group was the sum of its values' XXH3 hashes.
Collisions of both took seconds to find.

**Fix.** Where the values themselves are not at hand, a `ValueDigest` stands for them: 128 bits of SHA-256.

- A vector's fingerprint has 112 such bits, with a random salt for each process. Comparing the terms was rejected, because a merge has them only
  in inverted form.
- A group's key is the digest of the sorted set of its values' digests. A sum of wider digests was rejected, because Wagner's generalized birthday
  algorithm finds equal sums of long lists. The set also makes `[7, "7"]` collapse with `7`, a part of bug 2.22.

**Cost.** 8 bytes of memory for each distinct vector, one SHA-256 for each flushed or scrubbed vector, and one for each value that a search
collapses on. The time was not measured.

**Test.** `tests/search/test_hash_collisions.py`.
