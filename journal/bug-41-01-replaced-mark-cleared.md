# Bug 41.1: a report of a replaced incarnation cleared its mark

**Found by** the seeded simulator, in 5 of 100,000 seeds (20642, 33158, 39653, 81881, 97116), and in seed 62603 with `--declare-lost`.

**How it showed.** All six traces have the same steps. A replica was replaced by a process on an empty or outdated disk, and the next epoch marked
it as replaced. The replacement caught up, but no epoch was activated. A delayed report of the replaced incarnation then led to an epoch. Later
an epoch with the replacement was activated, although the replaced incarnation and the evicted members could still form a read quorum. This was
not repeated on real processes.

**Cause.** Each epoch computed the marks of [bug 1.17](bug-1-17-two-processes-under-one-name.md) again, and an incarnation that reports does not
count as replaced. Its report therefore erased the mark. The replacement's next report had a complete log, and looked like a restart on the same disk.

**Fix.** Only an activation clears a mark. A marked incarnation that reports may still be in sync, or the primary.

**Cost.** If a replaced process returns, and restarts before the next activation, it still counts as possibly running. With another of three nodes
down, the shard then waits for that node or for `--lost`.

**Test.** `LostDisk.report_of_a_replaced_incarnation_does_not_clear_its_mark`.
