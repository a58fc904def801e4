# Bug 1.20: a clock that was set back could reuse an epoch or elect an outdated log

## Found by

A developer (a model), by reasoning; see [etcd-restore.md](etcd-restore.md).

## How it showed

It was not seen on a cluster. An unreachable node holds the no-op of a lost epoch that was never activated. After a restore with an
earlier clock, the shard commits in smaller epochs. When the node returns, its log looks like the newest.

## Cause

Epochs jumped to the Unix time after a restore, and logs were compared by their last epoch alone.

## Fix

A replica reports where the epochs after its last known activation begin in its log. A log that branches off before the committed point is
neither elected nor activated. Recovered configurations are ordered by their activation first. If any process knows a greater epoch, the
controller issues one above it.

A jump goes to the Unix time in microseconds, or above all known epochs, plus a random number below 2^20. A lost epoch that no reachable
process knows cannot be avoided with certainty. Even with the same clock reading, a jump hits it with a probability of 2^-20.

## Cost

Epochs after a jump have 16 digits.

## Tests

`does_not_elect_outdated_log_that_ends_in_a_greater_epoch` in `tests/unit/replication/planner_test.cpp`, and
`tests/simulator/etcd_restore_test.cpp`. `simulate --restore-etcd` sets the clock back at half of its restores.
