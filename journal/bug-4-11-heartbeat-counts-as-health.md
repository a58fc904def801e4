# Bug 4.11: a heartbeat counted as health

**Found by** independent testers of the storage layer, of the operator's procedures, of the tools and of other products' published failures,
and by a design reviewer (all models).

| How it showed | Cause | Fix |
|---|---|---|
| With one hung disk read, every put took 5 s. The replica was evicted and admitted again within milliseconds. | Each epoch started its stall counters at zero, and a lag below 4 MiB was enough for admission. | A replica must have applied the entries of all earlier epochs. |
| The replicas of a disk that failed every write were never rebuilt. | Only a node without heartbeats lost its replicas. | The controller adds up the time for which each replica is unreported or stalled, and replaces it after the rebuild timeout. |
| A move to an unreachable node never ended, and blocked the rebuild of a dead node's replica. | A move was redirected only if its destination was dead or draining. | The same sum redirects it. For ten timeouts, that node is the last choice for a rebuild and takes no part in balancing. |
| A move whose destination's disk hung during the snapshot never ended. | The primary took a running installation for progress. | A node does not report its installing replicas while one has waited for the disk for 10 s. |
| A drain never ended, and gave no reason. | Dead nodes counted as remaining. | Only running nodes count. A drain that becomes blocked says why. |
| A controller with a blocked decision thread kept its lease. | Another thread renewed it unconditionally. | Renewals stop after 50 without an iteration of that thread. They are counted, not timed, so a pause of the whole process is no evidence. |

A timer that restarts whenever a replica is not stalled was rejected. Each epoch hides a stall for up to 5 s, and a node with a failed disk
alternates between alive and dead. Only an applied entry or admission resets the sum. A new incarnation does not, because each attempt to open
the database is one.

**Cost.** A repaired node that has lost all its replicas waits up to ten rebuild timeouts for balancing. After that period, a node that is
still broken gets up to two moves again, each of which can delay its shard's next move by one timeout. A new tenure starts all sums at zero.

**Tests.** `BlockedApply` in `tests/simulator/availability_test.cpp`, four cases in `tests/unit/controller/replica_moves_test.cpp`,
`test_replicas_of_a_failed_disk_are_rebuilt_elsewhere`, `test_move_is_redirected_if_the_disk_of_its_destination_blocks`,
`test_replica_is_rebuilt_elsewhere_if_its_snapshot_blocks_on_the_disk` and `test_controller_with_a_blocked_decision_thread_loses_its_lease`.
