# A partial handover blocked a snapshot

**Found by** an independent tester of the fixes to storage and recovery (a model). The fixes of 1.2 and 1.7 had caused it.

**How it showed.** One node was down, and the primary had two bad sectors in a pack. A returning node had copies for only one of them. Its
handover failed again and again, so it got no snapshot, and the shard stayed down.

**Cause.** A copy could be stored only by a rewrite of its pack, which must not give up a text that the disk fails to read.

**Fix.** If the rewrite fails on a read error, the copies go to a patch file beside the pack. Reads, snapshots and later rewrites use it,
and a successful rewrite deletes it. Ignoring the failure, or keeping the copies in memory, would let the sender delete the last durable
copy.

**Cost.** A patch's texts stay in memory, and an erasure waits until the pack has been rewritten.

**Test.** `test_partial_handover_is_stored_despite_read_errors` in `tests/storage/test_last_text_copy.py`.

**Simulator.** It does not run the changed code, because it has no text packs.
