# Bug 1003: a load into many shards of small nodes evicts healthy replicas

This bug is open.

## Found by

An independent tester (a model). 0.3.0 has it too.

## How it showed

`driftless load` of 600,000 passages into 48 shards on three nodes of one core each, with no search and no fault. Of 157 single puts, 11 got a 503 after 10 s and 55 a 429, and 135 epochs had a
stalled member. With 6 shards, or with two cores a node, all succeeded. The [load at full size](where-the-time-goes.md) also had 356 such epochs in its first two minutes.

## Cause

Not confirmed. A node admits writes by their bytes, so its one apply thread probably has a backlog beyond `apply_stall_intervals`. The new epochs then fail the pending writes.
