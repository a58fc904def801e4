# Bug 1011: paced flushes could stop writes, and exempt work left a debt

## Found by

An independent tester (a model), before [pacing](pacing.md) was released.

## How it showed

RocksDB logged `Stopping writes because we have 3 immutable memtables` during a load beside 4,000 searches/s. The debt was found by reading the code.

## Cause

A flush was exempt from pacing only by the size of all memtables, and RocksDB stops writes by their number. A thread also paid at its next paced write for all the processor time of the exempt
flushes and compactions before it. That debt stopped the following flushes, and all other work of their priority, such as backups.

## Fix

Flushes are exempt while a table has a second memtable to flush. Exempt work resets its thread's account.

## Cost

One more property of each table is read four times a second, while searches wait.

## Tests

Two cases of `LimitedBudgetTest` lower the budget directly, and each fails without its half of the fix. One queues two small memtables, and requires the exemption.
The other runs 2 s of exempt work, which used to block the next work for 40 s.

One load beside 4,000 searches/s stopped no writes, but neither did one of the earlier build, so no run of a cluster confirms the fix.
