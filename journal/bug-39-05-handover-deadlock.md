# Bug 39.5: the handover of a damaged database deadlocked with a restarted survivor

**Found by** an independent tester of the fixes for recovery (a model). The fix of bug 34.1 had caused it.

**How it showed.** An evicted node returned with a damaged manifest, a second node was declared lost, and the third had restarted. The shard never recovered.

**Cause.** The survivor serves a handover only in an epoch. The epoch needed the damaged node's report, and that node opened a new database only after the
handover. In the same way, one shard without a reachable peer blocked the rebuild of all other shards of the database.

**Fix.** A failed handover no longer delays the move, which deletes no text. It continues from `database.corrupt/`, as
[bug 39.4](bug-39-04-moved-shard-of-damaged-database.md) describes.

Letting the restarted survivor answer was rejected. Its disk may be outdated, and it would then report no damage for the texts that it lacks.

**Cost.** If the first attempt fails, a snapshot may copy a damaged text. It is repaired after the handover.

**Test.** `test_damaged_node_rejoins_a_restarted_survivor_and_hands_over_afterwards` in `tests/storage/test_last_text_copy.py`. The simulator has no texts.
