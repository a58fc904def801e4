# Bug 44.1: a move waited for `--lost` if SIGTERM had interrupted an activation

**Found by** an independent tester of the fixes for storage (a model). The fix of [bug 1.17](bug-1-17-two-processes-under-one-name.md) had caused it.

**How it showed.** All nodes restarted, got SIGTERM while their new epoch was logged but not activated, and were copied. 13 of 32 shards
waited, with three complete disks.

**Cause.** The first entry of the new epoch replaced the replica's owner. The copy then proved the shutdown of an incarnation that was never
activated, and nothing about the activated one, which therefore counted as possibly running.

**Fix.** A new owner stores the predecessor that it reports. The next process reports that one instead, but only if that owner has recorded its shutdown,
and if it names the in-sync incarnation of the activated epoch. So the planner gets the evidence that the stopped owner had reported for
the same log, and no more. A copy of a running node stays one, and no mark of a replaced incarnation is cleared.

**Cost.** One optional field in the owner's row. A row without it causes the wait as before.

**A crash during an activation.** Such an owner passed on nothing. If its successor then shut down during another activation, the moved nodes waited for `--lost`. The
successor now reports the activated incarnation with the state "unknown" and its own finding about a copy. The planner reads that exactly as it read the
crashed owner's name, so no decision changes, but the next process can inherit it after a shutdown. Storing a list of all stopped incarnations would also work,
and would need a rule for trimming it.

Passing on a predecessor that is not in sync was rejected. A replica that has no configuration yet would report it in place of an owner that was
activated and has shut down, and so could be marked as replaced. After a restore of etcd, it could also make an old copy look like a restart.

**Tests.** `test_move_needs_no_operator_after_a_shutdown_during_an_activation` in `tests/cluster/test_lost_disks.py`,
`LostDisk.shutdown_during_an_activation_needs_no_operator` and `LostDisk.owner_without_a_shutdown_passes_on_no_observation`.
The crash has `test_move_needs_no_operator_after_a_crash_during_an_activation` and `LostDisk.crash_and_then_shutdown_during_activations_need_no_operator`.
