# Bug 9.1: a power loss hid a fork

## Found by

An independent tester of the core (a model).

## How it showed

Two nodes restarted from outdated disks. The third had lost power with an acknowledged bulk request. When it returned, it truncated its
log, and 500 passages were gone.

## Cause

A fork is judged by the applied position, and applying is not synced. The acknowledged entry looked like one that had never committed.

## Fix

Each replica stores the published position beside its log, and a write is acknowledged only when every in-sync member has synced that. A
restarted replica counts the log as applied up to there.

The first attempt synced the applied state instead. During a bulk load that state bypasses the write-ahead log, so each sync would have
flushed the memtables.

## Cost

A write waits for a second fsync, which runs while the entry is applied and indexed. Reads do not wait for it.

## Tests

`acknowledged_entry_counts_as_applied_after_a_power_loss` in `tests/simulator/lost_disk_test.cpp`, whose forks also start with a power
loss, and `tests/unit/storage/shard_log_test.cpp`.
