# Bug 17.1: metadata of U+FDFA takes a node many times its size

**Found by** an independent tester of the fixes of bugs 4.7 and 4.8 (a model).

**How it shows.** 520 bulk lines with 5,000 times U+FDFA in a value, 7.8 MB in all, took 8 s and raised a node's peak memory to 242 MiB.

**Cause.** Writes are admitted by their bytes, but each replica indexes the folded metadata, in which the 3 bytes of U+FDFA become 33.

**Fix.** The passage parser refuses metadata whose decomposed length exceeds its bytes by more than 256. Nodes are unchanged, so logged entries
keep their outcome. A restore is exempt, and an update checks only what it sets, so stored metadata stays usable.

A limit of 16,384 decomposed characters for each passage was rejected, because more lines with shorter values expand just as much.

**Cost.** Metadata with more than 17 times U+FDFA and no other non-ASCII text gets a 400, also when `load` reads an earlier export of it.

**Tests.** `test_metadata_takes_bounded_node_memory`, `test_metadata_is_limited_by_its_decomposed_length` and
`test_only_a_restore_accepts_metadata_beyond_the_decomposed_limit` in `test_metadata_memory.py`.
