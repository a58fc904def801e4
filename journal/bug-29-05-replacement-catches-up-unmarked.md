# Bug 29.5: a replacement caught up before it was marked, and completed a second majority

**Found by** the seeded simulator, in 2 of 8,000 seeds with `--damage-databases`. The damage had no part in it.

**How it showed.** Two of three replicas were paused, and one of them was replaced by a process on a disk image from an earlier epoch. The third
replica and the replacement activated an epoch, although the paused pair could still form a read quorum. This was not repeated on real processes.

**Cause.** The replacement's first report came before it knew the configuration. Such a report may be a delayed one, so the planner did not mark
the member as replaced, as the fix of [bug 12.2](bug-12-02-outdated-replacement.md) otherwise does. It still named the new incarnation in an
epoch. If that one caught up before its next report led to a configuration, it looked like a restart on the same disk.

**Fix.** The planner treats a report as absent if it comes from another incarnation of an in-sync member, and predates the activated epoch. The
first epoch that names a replacement therefore also marks it.

**Cost.** Such a replica starts to catch up one heartbeat later.

**Test.** `LostDisk.replacement_from_an_earlier_epoch_completes_no_majority_by_catching_up`.
