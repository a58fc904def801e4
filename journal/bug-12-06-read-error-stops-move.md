# A read error during a move stopped the shard's writes

**Found by** an independent tester of the fixes to storage and recovery (a model).

**How it showed.** With one replica, reads of a pack failed for 4 s during a drain. The drain never ended, and every put got a 503.

**Cause.** The new replica had empty blocks, and could not become searchable. The controller issued the epoch without the old node, and then
withheld its activation, which stops writes. The repair of texts asked only the members of that epoch.

**Fix.** The repair also asks the nodes of the activated epoch. The controller withholds the epoch itself, so writes continue meanwhile.

**Cost.** None is known. A move still waits while the only replica cannot read a live text.

**Test.** `test_move_takes_writes_and_ends_after_read_errors` in `tests/storage/test_last_text_copy.py`.

**Simulator.** `simulate --suspend-repairs` has the controller's part of this fault. If the controller withholds the activation instead of the
epoch, 172 of 1,000 seeds fail. It does not run the repair of texts.
