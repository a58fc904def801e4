# Bug 308: a read mixed two forms of a wall, or showed what was written behind a new one

**Found by** an independent tester (a model).

**How it showed.** While a wall moved between two matters, a count had parts of both. Under a partial partition, a delayed list returned a passage that was first
written after its wall had been acknowledged.

**Cause.** Each node applied its own latest walls, and the gateway checked the walls again only for a caller whom none had excluded.

**Fix.** A read pins the gateway's state of the walls, and a node keeps its last 32 states. The mark is a suffix of the digest, which 0.3.0 ignores and never sends, so it
needs no cluster version. After every read, the gateway looks for a wall that has begun to hide more from the caller, and then repeats the read, at most nine times.

Two options were rejected unbuilt. A node that refuses every other digest fails all searches with a reference during each change. A gateway that repeats after any change
slows the callers whom the change does not concern.

**Cost.** One comparison of digests for each read, and a copy of the request for a caller whom a wall excludes. A new `allow_only` wall repeats the running reads of everyone outside it, whatever
they match, so a long count fails if such walls arrive faster than it runs. Four clients searched while 150 such walls were created in 6 s, and during a load of 20,000: none of
12,587 searches failed. Their medians were 2.7 and 2.6 ms (before: 2.7 and 2.7), and their p99 7.1 and 27 ms (6.2 and 33), in one run on a busy machine.

**Skipped states and dry runs.** The first fix let a node apply its latest walls if it had skipped the pinned state. It now builds the state after each revision when up to 16 walls
arrive together. It rejects any state that it lacks, and the gateway repeats the read after 2 to 512 ms. A flag in the replies would have needed a new field in each kind of read.
A dry run has one form of the walls in its filter, but was not checked afterwards. It now gets a 503 if a new wall excludes its caller, as does a refusal that quotes what the shards have read.
Four clients read while four others changed one wall or distinct ones, about 25 times a second, and during a load of 20,000 walls. None of 10,740 reads failed or mixed two forms, in one run on two
busy cores. The searches' medians were 5.7, 6.3 and 4.5 ms (before: 6.0, 6.8 and 3.7), and their p99 20, 19 and 40 ms (21, 23 and 31).

**What remains.** A node of 0.3.0 applies its latest walls, and nothing tells the gateway so. A wall that is created and deleted within one read is not noticed.

**Tests.** `tests/security/test_overlapping_wall_changes.py`, and `WallStateTest` in `tests/unit/access/wall_load_test.cpp`.

`test_list_applies_one_form_of_a_wall_on_nodes_of_the_previous_release` deletes a wall between the reads of two nodes of 0.3.0, and is expected to fail. It passes with this build's nodes at cluster version 1.
