# Bug 44.1: a move waited for `--lost` if SIGTERM had interrupted an activation

**Found by** an independent tester of the fixes for storage (a model). The fix of [bug 1.17](bug-1-17-two-processes-under-one-name.md) had caused it.

**How it showed.** All nodes restarted, got SIGTERM while their new epoch was logged but not activated, and were copied. 13 of 32 shards
waited, with three complete disks.

**Cause.** The first entry of the new epoch replaced the replica's owner. The copy then proved the shutdown of an incarnation that was never
activated, and nothing about the activated one, which therefore counted as possibly running.

**Fix.** A new owner stores the predecessor that it reports. The next process reports that one instead, but only if that owner has recorded its shutdown,
and if it names the in-sync incarnation of the activated epoch. So the planner gets the evidence that the stopped owner had reported for
the same log, and no more. A copy of a running node stays one, and no mark of a replaced incarnation is cleared.

**Cost.** One optional field in the owner's row. A row without it causes the wait as before. So does a copy of an owner
that crashed during an activation, even if a later process has superseded it.

**Tests.** `test_move_needs_no_operator_after_a_shutdown_during_an_activation` in `tests/cluster/test_lost_disks.py`,
`LostDisk.shutdown_during_an_activation_needs_no_operator` and `LostDisk.owner_without_a_shutdown_passes_on_no_observation`.
